# Waits on links that change

## The problem

From a round trip of 1.35 s no post was saved: a round is a lookup and a write, and it lasted 2.5 s. After a move from 30 to 700 ms,
searches were empty for 45 s. The median moved 3% for each answer, callers that went by it gave up before any answer came, and
late answers were thrown away. So the estimate starved itself.

## Noticing the change

| Option | Why not, or the result |
|---|---|
| Feed every late answer to the median | Not tried. The hedges are tuned to a median of the answers that callers wait for. |
| Clamp the median to the last eight samples | Not tried. A burst's answers come in order of distance, so the last eight are always the farthest peers. |
| **Start anew when three peers in a row are odd alike** | 15 of 15 searches were whole after the move, on real processes. |

A call counts only if it began after the last usual answer. That is what tells a slow link from slow peers.

A move also voids every token, so a read without padding took a third round trip, which is 2.1 s. The lookup now shows the void token, and the reads are padded.

## What a round may count

The 2.5 s did two jobs. It ended a round, and it was how long a restarted replica waited, so that no writer still counted an acknowledgement from a disk that had since gone back.
A writer knows only that an acknowledgement was made between its request and the answer. At 3 s no such interval fits in 2.5 s.

| Option | Why not, or the cost |
|---|---|
| Subtract the least round trip from the interval | It is a guess about the path, inside a safety argument. |
| Ask all three again, and compare their runs | Sound on any link, but a round trip more for each shard, and a new rule for the model. |
| **Part the two: answers count for 4 s, and rounds follow the link** | A restarted replica is unsteady 1.5 s longer. From 4 s on nothing is saved, and the status says so. |

## Wrong guesses

A post of twelve words, just after a move to 3 s, in virtual time. Four round trips are 12 s.

| Round's length | Saved after |
|---|--:|
| 2.5 s | not in 30 s |
| Six round trips, judged at its start | 27 to 29 s |
| Judged after 2.5 s | 27 to 31 s |
| The same, but 4 s if no datagram has come | 31 s: stragglers from before the move had come |
| The same, but 4 s if no call that began since has been answered | 12.1 s |

A failed first round is dear, since a retry asks the author's shard first and looks nothing up ahead. So was a period that ended under the claim (30.1 s), which now only claims again.
Two runs in 40 took 33 s. A lookup's request was given 4 s, which left no time to resend it.

**Open.** `TestKnownBugNothingIsSavedAtARoundTripOfFiveSeconds` shows what the 4 s cost.
