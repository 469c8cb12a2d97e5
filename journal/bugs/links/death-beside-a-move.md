# A death and a move to a new subnet flag a public network of five

Still open, and in e1afeaa too. **Found by** an independent, model-run test of moves.

**How it shows.** One peer dies, and within 3 s another restarts in a new subnet. Answers stay flagged with four of five running, and posts are saved. With 8 s between the two, nothing is flagged.

**Cause.** The mover takes a new seat before the dead peer is evicted. Four of six seats are a split, which drops nobody.

**Tried in vain.** Letting a mover leave its place only when every voter that is not struck has answered. That ended the flag in 10 of 10 runs, but three cases of the tests of moves then failed:
their movers never left their old addresses.

**Expected to fail.** `TestKnownBugADeathAndAMoveToANewSubnetFlagADay`.
