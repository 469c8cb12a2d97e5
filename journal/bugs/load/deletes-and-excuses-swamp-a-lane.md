# Deletes and excuses kept a swamped lane down

Eased, and not cured. **Found by** the storm on 100,000 peers (d9ae4380), whose audit counted 2,218 writes that did not resume. That run has not been repeated.

**What they were.** 238 timed posts were never saved. One machine's summary shows that most of the rest were deletes, each counted once for each of the audit's repeats: about 450 in all, by our estimate.
A fifth of that machine's deletes took over 40 s.

**Cause.** Three lanes, of "from", "with" and the event's word, lay on one set. Its members also served the event's crowd, and three or more were hostile. It had no quorum from 29 to 41 s and from 46 to 87 s. Another set was down for most of the run.
We infer that three things made the backlog heavier than it had to be:

| Load | Fix | Test |
|---|---|---|
| A replica without a lease said so to each writer, several times a round, out of the upload that its polls and copies needed. | It is silent while it is short of upload. [Always being silent](busy-set-collapses-after-two-losses.md) had been rejected, since writers take silence for a swamped set. Now they are right. | `TestAMemberThatIsShortOfUploadSpendsNoneOnWritesThatItCannotServe` |
| A delete goes to its lane under every width. Each retry went to all of them again. Those no longer said that they had held the post, so it went on to the home too. | It remembers which have saved it, and whether one held the post. | `TestADeleteThatOneLaneHoldsUpLeavesTheOthersAlone` |
| Seven holders of the author's shard retried a delete as often as its device. | None. A holder's wait of a minute after such a try (69b2ebe4) was taken out again. | |

**Trial,** in virtual time. Four hundred clients post for 40 s to one range, whose members have 200 kbit/s. Replicas die after 10, 16 and 26 s. Where there are deletes, each saved post is deleted 10 s later. Pending writes were counted every 5 s, in one run of each.

| Load | Figure | Before | Silence | And the other two |
|---|---|--:|--:|--:|
| 20 posts a second, and deletes | Most pending | 320 | 130 | |
| 40, and no deletes | Most pending | 396 | 154 | |
| 40, and deletes; two seeds | Most pending | 1,093; 1,064 | 1,070; 1,098 | 1,071; 1,097 |
| | None pending after, s | 80; 75 | 80; 80 | 70; 70 |

At that load silence gains nothing: without it, the other two left 2 writes pending after 70 s on the first seed. The trial has no lanes, so it does not time the second fix. It also has few holders, each with many duties, which their windows already bound.

**What is left.** At the higher load the set still saves nothing for 20 s or more. Its upload then goes to polls, comparisons and summonses, and only a tenth or so to the copies that it waits for.
Nothing moves a lane off a set that has several.

**Why the minute went.** Frozen replicas look swamped. So after a pause of four peers among seven, a holder's duty was still pending 60 s after all were back, and `TestTheFlagEndsWithinTenSecondsOfAPause` failed. The figures above were measured with the wait.
A writer cannot tell a short replica without a lease from one that ignores it, so it may appeal against it. We saw trials opened at the higher load, and the five holders that we watched all kept their places.
