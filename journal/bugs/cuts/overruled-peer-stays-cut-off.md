# A peer that struck more than its side stayed cut off

**Found by** the lab's fault schedule 491, which ended with "write did not resume". It passed at e1afeaa, but the line at fault
was there already.

**How it showed.** Seven of 23 members die within 13 s, so the rest are `split`. Peer 5 is then on the small side of a short cut,
and is still `cut off` half an hour after the heal. It was a replica beside two of the dead, so writes stayed pending and other peers stayed catching up.

**Cause.** Peer 5 had struck three of the dead while it was still whole, and most others none. So it is not `short` (16 of 20 answer)
and they are (16 of 23). A cut-off peer waited in that case, since its voters may have yet to notice a heal, and a split level would cost it a break.
Here they are short until the dead are given up, so every census found `Split` and none granted it.

**Fix.** The wait ends after a term, in which every voter that has a level has taken a new census. It only ever spared a break: the model has no such wait, and gives the peer its level at once.

**Tried first.** Letting only a peer that was last whole wait. That cures this schedule, but not a peer that is cut off before it learns of the split, which the test now has too.

**Wrong guess.** That the flood of breaks, one for each repeated eviction, kept the peer cut off. It was only a symptom.

**Test.** `TestAPeerThatStruckMoreThanItsSideReturnsToIt`. Only a lab from `scripts/build-lab` replays the schedule itself.
