# What the fixes since the sixth release cost

**Method.** The storm on 4,000 peers ran three times for each commit, in turn, on one idle machine of 32 cores. [The manual](../../docs/verify/performance.md#on-4000-peers) has the command and the figures. The seeds had guided nothing.

**Result.** The fixes and the work on the tail, taken together, cost nothing that this storm can see. The median search is the same. The p99 fell by 14, 23 and 33 ms, and flagged answers from 85 to 61 of 27,700.
Posts' p95 fell on each seed. Bytes fell by 1 to 4%, and processor time is the same.

**What that does not show.**

- Each commit ran under its own lab. The newer one [gives its peers widths](../bugs/lab/storm-had-no-widths.md), and its hostile peers know more tricks. So a small gain may be the lab's, and a small cost may be hidden.
- It does not part the fixes from the [work on speed](shortening-the-tail.md), which may have paid for them.
- The storm has no cut, loss, purge or import, and that is where most fixes act. The last few, to loans, feeds and very slow gates, came after these runs.

**Costs that were seen elsewhere.** Each bug's entry has its own. These are the ones that users can notice:

| Fix | Cost |
|---|---|
| Fences that outlast restarts | In the model a fence bears 19% liars, where it bore 23%. The promises assume under 12%. |
| Unfollows that beat pending follows | An unfollow takes a slot of the rate. |
| [Checks that leave at once](../bugs/hostile-peers/flooded-gate-signs-unchecked.md) | A flooded gate with two silent replicas admits a post in 3 to 14 s, from 3 to 11. |
| [No old post from an unproven page](../bugs/searches/flagged-answer-shows-deleted-posts-after-a-silence.md) | Such a flagged answer is emptier. |
| [Busy holders borrow for votes](../bugs/load/busy-holders-cannot-vote.md) | By calculation, a sixth to a third of their upload while a silent word is read. |
| [A gateway meters all reads](../bugs/load/idle-gateway-flags-timelines.md) | A timeline of 300 is whole only every 35 s, and one of over 400 is not, at the default upload. |
| All of them | The peer has grown from 97,500 lines to 106,900. |

**Resting streams.** On real processes, ten live searches had 160 posts each, and then rested. In the 21st minute their member took 0.27% of a core, and a client 0.12%. That was at e12ac869, before streams pinged after a silence.
