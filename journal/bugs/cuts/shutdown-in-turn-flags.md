# A shutdown peer by peer no longer bears the loss of every fifth

Still open. **Found by** an independent, model-run test of the operator's tools. It came with the [stop that waits](mass-stop-flags-a-day.md).

**How it shows.** Ten peers are stopped one after another. All start again but two that were five places apart, and so shared no set. Some words are flagged 100 s later.
With all ten stopped at once, or killed, none is.

**Cause.** The third to stop waits until the first two are dropped, and among eight peers any two share a set. Its other three members have all restarted, and a roll call
allows for one restarted disk that has gone back unnoticed. Two unheard and that one are a quorum.

**Why it was not fixed.** Each way out was weighed on paper, and none was built.

| Way | Why not |
|---|---|
| Not waiting | The first three stops of a shutdown are the same as the three stops of a third that leaves for good. That flagged every answer for a day, with nobody lost. |
| Trusting three restarted disks | One snapshot beside two losses would hide a saved post with no flag. |
| Trusting a disk whose last stamp a fellow heard at a clean stop | It may since have run with the two that are away, saved a post, and gone back to that very stop. |

The wait stays, since the old bug was worse. This one needs two members that never return, and any two that are under five places apart did the same before.
The flag ends when one of them returns, or after a day. A shutdown of all peers at once avoids it.

**Tests.** `TestAShutdownOfAllAtOnceBearsTheLossOfEveryFifth`. Expected to fail: `TestKnownBugAShutdownInTurnFlagsTheLossOfEveryFifth`.
