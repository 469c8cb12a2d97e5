# Tombstones add nothing to a search

**Problem.** Every page marked every tombstone in its span, so that no other replica could show a deleted post. After an import of 12,000 was taken back, a search for five other posts cost 330 kB, and over 70 of 90 were flagged.
With shards of 65,536 and one post in twenty deleted, any deep page would have had 16 kB of marks.

**Design.** A mark matters only if another page shows its post, and then the post's absence says as much. Relays with too many marks already relied on that. Now a replica does too, after 16 tombstones, and its [sieve](sieves.md) passes over the rest.

| | Before | After |
|---|--:|--:|
| That import, on real processes (one run) | 330 kB | 11 kB, and none of 90 flagged |
| 3,000 tombstones in one shard, in virtual time: bytes that they add | 80,000 | under 500 |

**Why not always.** A post is also absent from a replica that has yet to get it, or withholds it, and each doubt costs a wait or a round trip. Most pages have under 16 tombstones, and stay exact.

**Where absence says nothing.** A shard lacks every post of a range that it has handed over. Doubting those would walk the tree twice, and ignoring them would be wrong: a post can reach the child while its tombstone is still in the parent. So tombstones in such ranges are still marked one by one, until they have moved.

**A wrong guess.** We first kept the 16 marks as well, as too few to matter. Once five replicas sent whole pages they were 8% of a search. Only those of posts that are not yet due are kept.

**Elsewhere.** The lab's preloaded lists have no tombstones, so its usual runs do not show this. In seven pairs of small runs the bytes of a search changed by -2, 0, 2, 3, 7, 7 and 24%. The last was mostly in calls to relays, and a run that counted doubts found none, so we know of no cause.
With 40 requests a second into a long list's past, deletes among them, and two replicas that resurrect, three runs on 40 peers showed no deleted post. That overloads them: on one seed 17% of answers were flagged before, and 16% after.

**Tests.** `TestThousandsOfTombstonesAddNothingToASearch` and `TestAnUnmarkedTombstoneStillStopsItsPost`. Each case of the second fails if the rule that it stands for is taken out.
