Partly replaced by [the rule that only a majority goes on](../../decisions/majorities.md): halves now go on only if they retire each other.

# After an even split of over a day healed, the network could stay split

**Found by** an independent, model-run test of faults that last days, in virtual time.

**How it showed.** Fourteen peers were cut into halves for 25 hours. In 3 of 24 networks every peer was `split` after the heal, with all fourteen in its table, for another day.

**Cause.** Each half had started over with a baseline of its own. Once the other's members were entering, neither had a whole share, and only a whole peer seats anyone.
A peer borrowed only a better standing than its own, so if both fell to split together, neither gave way.

**Fix.** A split peer also borrows from a split side that has dropped it, if that side is larger, or as large and has the lowest key. Its side only shrinks by that, so the choice is stable.
Borrowers seat everyone, and the other side is then whole by the usual shares.

**Rejected.** Letting a split peer seat the entering when everyone answers. That is a new way to change a baseline, which the model does not have.

**Test.** `TestFlagsEndWhenALongEvenSplitHeals`, which also looks for each side's posts from the other. That second part showed [another bug](even-split-hides-post.md).
