# Old posts never gained their late terms if their holders changed

**Found by** a model-run reading of [the journal](../../decisions/late-terms.md).

**How it showed.** The seven upgraded holders of an author's shard left before they were done. Whole answers for `obrien` lacked old posts for good.

**Cause.** The work belonged to a store, as one mark, and a new store began with it set.

**Fix.** Each post that may lack a term has a note. A reply to a fetch vouches that none of its entries has one, and a receiver that is not told so takes notes in the update that keeps them.
Earlier releases vouch for nothing, so replacing their machines works too. Every store is gone through once more, which mends the networks in which posts were left behind.

**A second cause,** found on the way. A gate lent only to members at the author's home, so the holders of a child never got a loan in a large network. They now name the child, and the gate checks that the home leads there.

| Option | Why not, by reasoning |
|---|---|
| Clear the store's mark on copying from an unfinished peer | Unfinished peers would clear each other's marks for ever. |
| Check every copied post | Every network would pay for it in all churn. |
| Flag answers until the ring has finished, as for cards | Almost any word can be a late term, so every search would be flagged, and one liar who never finishes could keep it so. |

**Cost.** Two bytes in each reply to a fetch. After this upgrade, each holder offers two posts a second to their late terms until it is through.

**Left.** Answers had no flag meanwhile, until [a later fix](../searches/late-terms-unflagged.md).

**Tests.** `TestOldPostsGainTheirLateTermsThoughTheirHoldersAreReplaced` was expected to fail. `TestAnOldPostGainsItsLateTermsWhereItsAuthorsShardHasSplit` is for the second cause.
