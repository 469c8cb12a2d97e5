# A peer that started before its stopped fellows never stopped

**Found by** an independent test of the operator's tools. It came with the wait for last copies during a cut, and is in no release.

**How it showed.** Three peers were stopped 30 s apart. The second or the last was started alone, and told to stop. It said that it was cut off with a last copy, and ran on without end.

**Cause.** A restart forgets who has said farewell. The first to stop had been evicted, so it was a silent member with no copy. That passed for one beyond a cut, which could take the copy over.

**Fix.** A member that had left the table before the peer's start is not waited for. Saving the farewells instead would not help folders of earlier releases.

**Cost.** A holder that has evicted all who could copy from it, and then restarts while it is cut off, stops with a warning and does not wait.

**Test.** `TestAPeerThatStartsBeforeItsStoppedFellowsStopsAtOnce`. The last two of 3, 5 and 9 peers failed it.
