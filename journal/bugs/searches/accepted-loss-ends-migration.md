# An accepted loss ended the migration, and words lacked posts with no gap

**Found by** a model-run test of upgrades, on processes.

**How it showed.** Twenty peers of the third release were upgraded without the seven holders of an author's shard. The operators accepted the loss, as `status` advised.
`#web1x3`, in a range that had lost nothing, then gave 0 of 25 posts, whole and with no gap. The seven returned and were stopped by the guide, and it stayed at 19.

**Cause.** [The walk round the ring](../../decisions/migration-barrier.md) counted an accepted loss as done. But a gap belongs to one range, and that range's old posts were owed to any word.
Peers that had finished also took no note of the old posts that they copied from the returners, so the duty left with those.

**Fix.** The walk has a distance for each kind of gap that waits for nobody: none, accepted and lost. A peer's words and unknown ids name the mildest kind with which it has come round, and it keeps that on its disk.
Only the walk with no gap ends the migration. Until then a holder notes every old post, and owes every card, that it copies into a range which has not been whole since the upgrade.
A note now holds up only its own range, and not in a walk that passes that range's loss. So a liar who feeds old posts to a lost range cannot keep the flag.

| Rejected, by reasoning | Why |
|---|---|
| Wait for the range even once its loss is accepted | Operators would have no way to end the flag on every word. |
| End the migration, and keep a gap for good | A return could not end it, and newcomers would need another way to hear of it. |
| One distance, with the worst gap so far | Replies of unequal reach have no median that two liars cannot spoil. For the same reason the date is not the loss's, but when peers first came round. |
| Make open notes a duty at a stop | Those who copy the posts now have the notes too, so no stop needs to wait. |
| Pass a range that still waits, with a dated flag | Its missing members may be saving under the earlier release, so no date holds. |

**Cost.** While the loss stands, every page of a word that reaches back before the upgrade names it, and each peer asks five others every ten minutes. So the gap can outlast a late return by as long.
Meanwhile a newcomer flags its words for its first seconds, and offers the cards and old posts that it copies.

**Left.**

- Three hostile replicas of one range keep every word flagged. They say what honest ones with much to do would, and a time limit would turn slow work into a silent gap.
- A holder of a lost range takes the posts that it has to their late terms. If an earlier release deleted one, and only the missing had that tombstone, their return does not bring it to the late term. That was read in the code, and a test did not bear it out.
  With two or three stale holders the post did gain its late terms, and was gone from them within two minutes of the return, on ten seeds (`TestADeleteThatReturnsFromALossReachesItsPostsLateTerms`).
- Five neighbours of twelve missed an upgrade, were retired and accepted as lost, and returned. Every gap ended within 20 s in 13 runs of 17. In four, gaps still stood after 60 or 150 s.
  In the one that was probed, a range kept its own loss, so words were right to name it. That is [fixed](../cuts/gap-outlasts-all-returns.md).
- The walk past a `lost` gap, which takes a day to arise, shares its code with `accepted` and has no test.

**Tests.** `TestWordsNameALossThatTheMigrationPassedUntilItIsFound` failed before, with 0 of 12 posts. `TestOldPostsGainTheirLateTermsThoughTheirReturnersStopAtOnce` guards the stops.
On processes the first case now names `accepted` until it has all 25, and keeps them through the stops. So it did when 13 newcomers joined the 13 survivors first.
