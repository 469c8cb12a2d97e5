# A peer on a full disk exited with 1, as if it had a last copy

**Found by** a tester, in a recorded run.

**Cause.** `Overlay.Close` returned the error of its last save of the routing tables. Every earlier save only logs it.

**Fix.** It logs a full disk there too. The peer then starts as it would after a crash.

**Not chosen.** An exit code of its own for a last copy. Scripts already read 1 as "keep the folder", which is also right after any other failure.

**Test.** `TestAPeerOnAFullDiskStopsWithNoError`.
