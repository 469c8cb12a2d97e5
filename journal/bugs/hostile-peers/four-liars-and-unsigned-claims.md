# Four liars still decide what nobody signs

**Found by** reading the merge for counts that beat evidence, while [reads were made to hear all holders](../../decisions/hearing-holders.md).

**How it shows.** Four hostile holders deny a hand-over, claim a fold, or give an outline that makes a term younger. Posts are then missing with no flag, though honest holders answer in time.

**Cause.** A post or a tombstone proves itself, so one honest page is enough. These three are bare claims. A page has no seal for its hand-overs, so one honest holder beside four liars looks like one inventor beside four honest holders.

**Partly fixed.** A hand-over that just four pages lack now keeps the read waiting for a fifth. If none comes, it is followed when three pages show it, or when two do and such hand-overs lead to four shards at most.

**What failed.**

- Following a hand-over on one page's word (b1fab174). The storm's inventors are among the holders of 6% of its shards, and whenever only four others had answered, their readers spent two more round trips in empty children. In one seed they were 6 of the 30 slowest searches.
- Discrediting a page that lacks posts which the others list was only reasoned. Four liars can list a post that they have just signed.

**Not tried.** Seals in pages, and five claims for a fold or an outline. A seal's signers leave in time, and five claims would end folds and outlines while three holders are away. Children that follow from the term and the time would need no claim at all.

**Tests.** `TestFourLiarsHideNoHandover` passes. `TestKnownBugFourLiarsHideHandoversFromFewHonestHolders`, `TestKnownBugFourReplicasFeignAFold` and `TestKnownBugFourReplicasFeignAnOutline` show the rest.
