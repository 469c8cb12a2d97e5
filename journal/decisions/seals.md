# Three replicas sign a hand-over

**Problem.** Nothing signed a hand-over, so a replica had to guess whether one that only two fellows had was true. It judged by its own
records, asked the children, rationed each fellow and flagged the shard meanwhile: 650 lines. Two liars and one absence still beat it.
They could hide a saved post from a whole answer, or leave a word with 800 empty lanes for good. The two honest replicas saw
exactly what they would see if a true hand-over's third holder had crashed.

**Decision.** Make the two cases differ. A true hand-over carries three signatures, and an honest replica signs only what its own records call for.

| Option | Verdict |
|---|---|
| A seal alone | Signers leave. Within hours a newcomer cannot tell them from a liar's spare keys. |
| A chain of seals from set to set | Every change of a set would sign all of its hand-overs again, and the chain has no root that a newcomer could check. |
| Three replicas' word alone | Two crashes, or two liars who deny it, leave one holder of a hand-over that a writer has followed. |
| **A seal, and holders sign again when asked** | Chosen. A new hand-over has known signers, and an old one is on all seven holders. |
| Signing stored hand-overs at the upgrade | Needless: they are like any whose signers have left. The store's version goes to 4 only because an older program would take a seal for a record. |

Standbys must sign too. With two liars who hide a hand-over and a newcomer that pushes an honest replica out, only two replicas offer it.
The model (`HOLDERS_SIGN`) loses a post without them. The price is that three hostile peers of seven can invent one, not three of five.

A replica without the shard's history, as after the loss of six holders, believes one neighbour. Its posts are copied on that word too, and passing
the hand-over over would lose the children. Any holder with the history stops that by saying that it lacks it.

**Written and then removed.**

- Counting the signatures of any peer that had lately been near, once an offer was overdue. Asking the holders covers the same cases.
- Making a replica that may have missed a re-forming wait on an unproven offer for ever. One inventor could then have held up its roll call.

**Too lenient.** The replicas on the other side of a cut are in none of our sets, so an overdue offer first counted any three partners. A hand-over schedule with two inventors a set,
two crashes and three pauses then left two words with an invented hand-over, and flagged: a range in doubt calls the roll, and so polls every liar nearby. Now only a replica with a break
counts so, and only if no witness denies it. A holder that is too busy to answer counts as denying (`TestTwoInventorsAndAnAccompliceThatIsNoHolderForceNothing`).

**Missed.** An independent, model-run test then lost 60 posts with no liar. In a network of three, a stand-in signed while a member was off, and had left when that came back.
The member had a history, so it passed the offer over and denied it to every newcomer. Removing the rule for absentees had gone too far. A replica with a break now denies nothing,
and believes two holders unless a witness denies it (`TestAHandoverOutlivesTheStandInThatSignedIt`). Two liars gain an invention only if every honest holder has had a break too (`TestKnownBugTwoReplicasInventAHandoverForHoldersThatWereAway`).

The same test then had two stand-ins sign and crash, which leaves one holder (`TestAHandoverOutlivesTwoStandInsThatSignedIt`). Nothing tells that from one liar with two spare keys.
Believing it everywhere would let each hostile replica scatter its words after a split, which gives every peer a break. But a larger side has standbys, of which several survive two crashes. So one signer is believed only among up to 24 members.

**Remembered membership does not replace those cases.** We hoped to count any signer that a replica remembers as a member. But the returners of both tests never met the stand-ins, and have only the survivor's word for them.
And a liar near a large network's split can always find two absent accomplices. What the limit of 24 seemed to lose had [another cause](restoring.md), and was lost among 12 too.

**Believing nothing unproven was tried.** Every hand-over that under three holders sign was then a dispute, so no two liars could invent one. Of fifteen tests of lost and invented hand-overs only `TestAHandoverOutlivesTheStandInThatSignedIt` failed: its word stayed flagged while the disputed lanes' epoch lasted.
That could be mended, but the rest cannot. A dispute copies every child back into the home, which drains it again at 70 posts a second. If 30% of the members are lost at once, 3% of all homes keep under three holders (computed).
A word of a million posts would then be flagged for four hours, and the commonest would put 40 GB on each of five home devices. An invention alone hides nothing, since readers follow it too. It loses posts only if its child has a hostile quorum as well.

**Cost.** One and a half round trips before lanes open, and 288 bytes a hand-over. One of an earlier release that under three holders have is no longer brought back.

**Tests.** `TestTwoInventorsWhoPlantAPostHideNothingAfterAnAbsence` and `TestTwoInventorsAndACrashScatterNoWord` were expected failures.
`TestEachReleasesHandoversOpenWholeAndPassToNewcomers` opens stores that the three releases wrote.
