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

**Built and removed** (f89345c2): counting on arrival. A post already carries its author, so a holder that has caught up took only the rate's worth of one author's posts from one fellow in a period, and more on the word of three.
One that was catching up took everything, since it might be copying from the last survivor. That needed no bytes, and made the expected failure pass. A liar then offered 40 posts at a rate of 4, among 12 members (one run each):

| The liar | Found | Stored by the six honest holders |
|---|--:|---|
| offers them to its fellows | 4 | 4 each |
| does that, and one fellow naps for 10 s | 40 | 40 at that one |
| shows them in its own pages | 40 | 4 each |

So the wrong guess was that repair is the way in. Readers take a signed post from any one page, and must: [one honest holder outweighs four liars](../../decisions/hearing-holders.md).

**Why no evidence in the post helps.** Take a post that a release stored. It has its author's signature and nothing else, it stays valid for ever, and it must be found if one honest holder shows it beside four that deny it.
A liar can sign the same bytes today, with a date of that time, and four honest holders then deny it. The reader gets the same packets in both cases. So any rule binds only later dates, and the liar chooses the date.

| Evidence for later dates | What it costs | What it leaves |
|---|---|---|
| The admission, stored with each posting | 283 bytes, which about doubles a posting | Its signers can be checked for an hour, so the liar backdates by that. |
| A slot that the author signs into the post, in the period of its date | A second signature once the slot is known, so another round trip for apps. Imports and two offline devices can have any number of posts in one period. | The liar takes the next period back. At the default rate one period's 30 posts fill a page of 20 anyway. |

**Built and not kept: passes for an hour.** That argument holds only for old dates, so a flood could at least be sunk below the last hour's posts. Replicas kept each pass in memory and sent it with their copies,
and a fellow took a post of the last hour only with a valid one. Two tests of an honest last copy still passed. A liar offered 12 posts at a rate of 4, among 12 members (one run each):

| The liar | Found |
|---|--:|
| offers posts of this moment to its fellows | within the rate |
| dates them 61 minutes back | 12 |
| shows posts of the last minute in its own pages | 12 |

The second row is every word with under a page of posts an hour, whose first page the liar still fills. The third needs readers to demand passes too, which was not built.
They would have to look up the gate of each such post's author within the search, and could then not tell a false pass from one whose gate is out of reach.
To drop the post would hide a saved one, and to flag the answer would let one replica flag all of its words. Passes would also have to be on disk, or a restart would strand a last copy.
Relays' pages that prove themselves have the same need, and were not tried.

Expected to fail: `TestKnownBugOneReplicaSpreadsPostsThatWereNeverAdmitted`, `TestKnownBugOneReplicaSpreadsBackdatedPostsThatWereNeverAdmitted`, `TestKnownBugOneReplicaShowsPostsThatWereNeverAdmitted`.

**Loans stay.** A post that is planted on a returning peer has the same bytes as the last copy of one that its side saved, so it gets a lapsed slot. Three tests had switched loans off and expected it to stay out.
They now run as shipped, plant 40 posts at a rate of 2, and check that each post which is found has had a slot of its own (`…CannotPlantAPostPastTheRate`).

## Admissions that are renewed and delivered at once: a fix failed

A client can renew its admissions for free, and deliver many periods' posts together. Each has had a slot.
**Built and not kept** (e03e40a8): no free renewal in a later period. A slow honest post then took a second slot, and its author was refused while under the rate (`TestAPostThatOutlastsItsAdmissionTakesNoSecondSlot`).

## Three members of a gate: no fix within the design

An author must be able to publish with two of the five down, so three signatures admit a post, and three hostile members can make them. Counting only the first five
in place of eight would make such gates rarer, but would refuse honest signers whenever two tables differ.
`TestAnAdmissionBesideTwoSilentReplicasIsWhatThreeLiarsCouldMake` shows that both passes have the same bytes. Expected to fail: `TestKnownBugThreeMembersOfAGateLiftTheRate`.
