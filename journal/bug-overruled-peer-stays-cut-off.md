# A peer that struck more than its side stays cut off (open)

**Found by** the lab's fault schedule 491, which ends with "write did not resume". It passed at e1afeaa, but the line at fault
was there already.

**How it showed.** Seven of 23 members die within 13 s, so the rest are `split`. Peer 5 is then on the small side of a short cut,
and is still `cut off` half an hour after the heal. The others have evicted it, and it signs no new record while it is cut off,
so it logs "refuting an eviction" 13,000 times. It was a replica beside two of the dead, so writes stay pending and other peers stay catching up.

**Cause.** Peer 5 had struck three of the dead while it was still whole, and most others none. So it is not `short` (16 of 20 answer)
and they are (16 of 23). `Conclude` has a cut-off peer wait in that case, since "the voters may have yet to notice a heal".
Here they are short until the dead are given up, so every census finds `Split` and none grants it.

**Tried.** Adding `!s.split` to that case, so that only a peer that was last whole waits. Peer 5 then returns, schedule 491 keeps its
promises, and the other tests of `internal/standing` pass. It is not in: it lets a peer save writes where it could not before, and neither the whole
suite nor the other schedules were run on it. Four writes also stayed in outboxes until the audit of that run, for a reason not looked into.

**Wrong guess.** That the flood of breaks, one for each repeated eviction, kept the peer cut off. It is only a symptom.

**Test.** `TestKnownBugAPeerThatStruckMoreThanItsSideStaysCutOff` sets up that state directly. The schedule itself took 49 s under `go test` even with
a short wait for recovery, and did not show the bug there: only a lab from `scripts/build-lab` replays a seed.
