# A hand-over that under three holders had was dropped with its posts

**Found by** the project's own documents, and a model-run review of eased tests. When seals came, `TestDrainedTiesOutliveACrashAndThreeJoins` was changed to erase a hand-over from two disks of five, not four.

**How it showed.** With four erased, whole answers had about 80 of 4,396 saved posts, for good. One honest holder still had the hand-over. The same follows if two of its three signers crash in a large network
while the other holders are away, or if it is from before seals.

**Cause.** One holder's word cannot be told from one liar's, so the others passed the offer over and took their leases. Readers leave a hand-over that three pages lack.

**Fix.** The hand-over is still not copied, but its records are. An offer that some present holder has signed is in dispute. Each holder that lacks it flags the shard's pages, reads the children as any reader would,
and stores their records in the shard. That gives a liar no say in where a term lives, and one replica can already add valid posts by repair. If the shard is then overfull, it splits again under a new seal.
A dispute is kept though its last holder leaves.

| Option | Verdict |
|---|---|
| Copy the hand-over if its children hold enough | [Built before, and removed](drained-handover-refused.md). Anyone can write to a child, so a liar could send a term to a place of its choice. |
| Only flag | The posts stay lost, and one liar flags its shards for good. |
| The last holder copies the records | It costs nothing beside liars, but one flagged page flags no answer, and the copy ends if that holder leaves. |
| Look into every unproven offer | Such looks once swamped networks with inventors. An offer that no holder will sign is on no honest holder's disk. |

**Cost.** A holder that signs inventions can flag its shards for ten minutes in all, at each neighbour and each start of that. After that its offers are still looked into, at one child a second, but flag nothing.
A lone offer now causes a question, until 256 of a neighbour's have gone unsigned. Each holder that lacks a hand-over reads all of its children, whose copies stay where they are.

**What is left.** Answers are not flagged before the others have heard of the hand-over, nor for a second or two more if no present holder is in its seal. One that no holder has any more is not found again.
A post that is deleted later stays on the child's disks, though no answer shows it.

**Test.** That test in its first form, `TestThePostsOfAHandoverThatOneHolderHasAreFlaggedAndThenFound`, `TestAHolderThatSignsItsInventionFlagsAWordOnlyForAWhile`, and `dispute_test.go` in `replica/handover`.

Expected to fail: `TestKnownBugOneHolderFlagsAWordBySigningItsInvention` for the cost, and `TestKnownBugALoneHandoversPostsAreLackingOnceItsFlagHasEnded`.
In that one the children cannot be read for twelve minutes, and a whole answer then has 0 of 15 posts. The two are one limit seen from both sides, so a cure of either makes the other worse.
