# A replica that woke ignored its writers for a round

**Fixed.** **Found by** a log of every write's rounds in the small storm.

**How it showed.** A set had two stalled replicas and a third that woke at about 1 s. Rounds that had begun at −0.2, 0.3 and 0.3 s all ran out their 2.5 s without its answer. A retry that began at 1.7 s was saved in 164 ms.

**Cause.** A stall of over 4.5 s can outlast the lease. On waking, the replica answers what its socket has held, and that makes it short of upload. So it had no lease and [withheld its excuses](deletes-and-excuses-swamp-a-lane.md): it answered none of 33 writes.
A withheld answer is final, also for resends, although the lease came a moment later.

**Fix.** For one round's time after a silence, such a request is stored as before, and then waits for the lease and runs again.

| Rejected | Why |
|---|---|
| Running the request again at a resend | By their backoff the last resend of a round leaves after about 1.4 s. Not built. |
| Saying "no lease" while the lease has only just lapsed | Each writer would ask four more times in a round, which is what the silence cured. Not built. |
| Waiting before the record is stored, at any replica that has not been stuck for long | It was the first form. A replica that is behind on its copies never counts as stuck, so it would have held every write, and pulled from its fellows what it had in hand. |
| A wait of 1 s | A swamped replica took 1.3 to 1.7 s to renew its lease, so that gained nothing. |
| No answers to held writes that are older than a round | The mean wait was the same to within 7%. |

**Gain.** [The trial](../../decisions/posts-of-busy-words.md#each-change) has it: the mean wait fell by 9 to 21%.

**Test.** `TestAReplicaThatWakesAcknowledgesOnceItHasItsLease` had 7 of 20 acknowledgements before.
