# Posts got in without an admission

**Found by** the project's own documents. Two of four ways are closed.

**How it showed.** At a rate of 4, twelve posts got in through two lying contacts of a term's replica, one replica's repair, or three members of a gate. Two replicas had a third store a post under a false precedent.

## A false precedent: fixed

**Cause.** A compelled replica skipped the check, because a jury would have taken its doubt for an excuse.

**Fix.** It checks the admission like any other. The doubt is met on the jury's side: a juror votes on excuses only if it has verified the pass itself, as the trial opened and again before the vote.
It asks who the gate's members are now, and leaves out those that it has kept from the last hour, which the accused may never have seen. A compelled replica
takes a pass that has lapsed during the trial, or its fellows could open one in the pass's last moment.

**Cost.** Up to two lookups for each juror. A trial that opens after its pass has lapsed convicts only for silence. A juror of an earlier release makes no check, so nine of
those, with two lying fellows, can ban an upgraded replica.

**Tests.** `TestAPrecedentDoesNotStandInForAnAdmission`, `TestAnAdmissionThatLapsesAsATrialOpensConvictsNobody`.

## Two contacts: fixed

**Cause.** A far replica learned a gate's members from two of three contacts.

**Fix.** It takes three of five. That is one more request for each gate and hour. `TestTwoContactsOfAReplicaCannotLiftTheRate` got 12 posts in before, and gets none.

## One replica's repair: no fix keeps every saved post

A post is saved on A, B and C, and B and C crash. D must copy it from A alone, however long ago it was written. Neither release has stored an admission, so A can show
nothing but the author's signature. Now let A be hostile, and offer a post that its accomplice has just signed. D gets the same bytes from the same peer.
The date does not tell them apart, since the author chooses it and imports keep old ones. A reader is in the same position: A's may be the only page that has a saved post.
`TestTheOnlyCopyOfASavedPostIsWhatALiarCouldMake` runs the honest case, and compares the bytes.

| Idea | Why not |
|---|---|
| Store passes from now on, and demand them of new posts | The liar dates its posts before the change. Nor can a pass be checked once its signers have been gone for an hour. |
| Take a post only from two or three fellows | The post above is lost. |
| Refuse old posts while the replica has had a lease without a break | A lease rests on two fellows' reports. If those two acknowledged a post and dropped it, the third's copy is the only one. |

**Built and removed** (33c62e2). That argument leaves out one witness: every saved post has also been at its author's shard. So a replica copied a post, from a fellow or a visitor, unless a whole answer from there lacked it.
That made both expected failures pass, this one and that of the replica which is back after a day, and it was still no fix:

- The attacker chooses the author. The fifth key drawn, among 40 peers, had its shard on the hostile replica too, and all 12 posts got in as before.
- It lost a saved post. With the author's shard emptied, as after the loss of its holders, the word's new replicas refused to copy the post, and once the old ones had left a whole answer lacked it. Without the check it was found.
- Each copied post cost a search, in the midst of repair.

Expected to fail: `TestKnownBugOneReplicaSpreadsPostsThatWereNeverAdmitted`.

## Admissions that are renewed and delivered at once: a fix failed

A client can renew its admissions for free, and deliver many periods' posts together. Each has had a slot.
**Built and not kept** (e03e40a8): no free renewal in a later period. A slow honest post then took a second slot, and its author was refused while under the rate (`TestAPostThatOutlastsItsAdmissionTakesNoSecondSlot`).

## Three members of a gate: no fix within the design

An author must be able to publish with two of the five down, so three signatures admit a post, and three hostile members can make them. Counting only the first five
in place of eight would make such gates rarer, but would refuse honest signers whenever two tables differ.
`TestAnAdmissionBesideTwoSilentReplicasIsWhatThreeLiarsCouldMake` shows that both passes have the same bytes. Expected to fail: `TestKnownBugThreeMembersOfAGateLiftTheRate`.
