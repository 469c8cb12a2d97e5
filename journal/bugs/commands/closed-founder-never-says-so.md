# A closed network's founder that had lost its folder never said so

**Found by** a model-run reading of the project's documents.

**How it showed.** Run again on an empty folder, the founding command made a second network. Only an open founder then said `other_network`.

**Cause.** A founder asks a caller that it cannot read for its rules. A closed one must send a stranger nothing, so the whole check was off.

**Fix.** A closed founder reports any call that it cannot open, and still sends nothing.

**Cost.** A forged packet can put the line in its status for an hour, as a true call of a stranger can for an open founder.

**What is left.** It still founds the second network, for [the same reasons](../../decisions/second-network.md). No old invitation leads into that.

**Test.** `TestAClosedNetworksFounderThatHasLostItsFolderSaysSo`, beside `TestAClosedPeerSendsAStrangerNothing`.
