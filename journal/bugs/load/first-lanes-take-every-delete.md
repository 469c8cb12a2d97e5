# A flare's first lanes take all of its deletes and edits, and collapse

**Eased, and open. Found by** the first large storms with edits, [on 20,000 and 100,000 peers](../../measurements/climbing-to-full-size.md#100000-peers-with-edits).

**How it showed.** On 100,000 peers the audit counted 14,321 writes that had not resumed. On the one machine that we read, 212 of 772 edits and 59 of 198 deletes were pending.
Four stretches of the ring had no quorum for writes from between 40 and 78 s to the end, which was 90 s after the traffic. Their members had often not heard each other's polls for 15 to 35 s.

**Finding it.** The stuck ranges were not the homes of the terms that held posts up. So we computed where the lanes of the event's tag lie, among 50,000 ranges:

| Stuck range | What lies about there |
|--:|---|
| 39,192 | The tag's lane 1, at 39,261 |
| 33,762 | Its lane 2, at 33,777 |
| 35,153 | Probably some other lane. Four of this set's ten members were hostile. |
| 21,301 | The home of the same word without its `#` |

The estimates are good to about 200 ranges. We first took the third row for that word's lane 2, but it stopped again in a run whose lanes lay elsewhere.

**Cause.** A post goes to one lane, under its epoch's greatest width. But a delete or edit cannot know under which width its post was saved, so it goes to one lane under each.
A flare from a standing start first gets a few lanes, and then 32. The first few then take every delete and edit of that epoch: about 350 a second here, where a lane is meant for 60 writes. With two, each had four times that.
Their replicas lose their leases, and the writers' retries keep them down. A delete that meets no post in its lane also goes on to the home, which probably explains the last row.

Deletes alone, at 5% of posts, give the same lanes 75 more writes a second. That is probably why 33 writes waited for one lane of "the" on 400,000 peers: their range was 192,865, and its lane 2 lies at about 192,916, in an epoch that had begun in the warm-up.
Those writers paused for 10 to 20 s, as they do for swamped replicas. A shorter pause was not tried, since it would add to that lane's load. It lasts for the epoch of 18 minutes in which a term is widened.

**Why two.** A home that is short of upload, as a flare's readers make it, calls for lanes after 30 posts. It divides them by at least half a second, so 1,500 a second passed for about 60. A test of that rule alone gave two lanes, which are the two that collapsed.

**Eased.** If those posts span under half a second, the rate is taken to be at least what four lanes bear. That halves the first lanes' deletes. `TestAFlareAtAHomeThatIsShortOfUploadBeginsWithFourLanes`
The price is that a burst of 30 posts at such a home gets four lanes for its epoch, and not two.

[With the same seed](../../measurements/climbing-to-full-size.md#100000-peers-with-edits-and-four-first-lanes) no first lane then collapsed, and the audit counted 3,109 such writes. The third and fourth rows still stopped.

**Tried.** Stopping once a quorum of the widest lane has held the post. That ends the pile-up in the test. But a post lies in two lanes if its writer tried under one width and saved it under the next, which is common as a flare begins.
The first lane then keeps the deleted text for good: `TestADeleteReachesBothLanesOfAPost` failed. We kept the delete right.

**Not tried.**

- Date each width, and have a lane refuse a post that is dated well after a greater one. A delete could then skip the widths that had ended before its post. That changes the seal, and needs the model.
- Have a lane drain the posts that a greater width sends elsewhere, as a home does.
- Opening 16 lanes at once would give [mild tags too many](mild-tag-gets-too-many-lanes.md).

**Test.** `TestKnownBugATermsFirstLanesTakeEveryDelete` shows the pile-up, and not the collapse.
