# A founder that had lost its folder gave whole, empty answers

**Found by** reading [an earlier fix](../../decisions/second-network.md), which only added a line to the status, and then shown in virtual time.

**How it showed.** The founder's command was run again on an empty folder. The founder, a phone and a newcomer that joined it all answered without a saved post, and with no flag.

**Cause.** A network of one or two flagged its answers only after a restart, when its disks may be old. An empty disk is the oldest of all.

**Fix.** A founder flags its answers until it has had two other members. Nothing can be saved before that, so no result is affected.
The rule does not depend on the old members' calls, which can take minutes, and which a stranger could make.

**Cost.** A new network of one or two says `partial` where it said that nothing matches.

**What was left,** until [a mark of loss](../../decisions/second-network.md#a-mark-of-loss). Two newcomers that joined by address made the second network whole. An invitation names its network, and is refused there.
The three have the commands, folders and calls of a true network that a stranger calls, as in `TestCallsFromAnotherNetworkDoNotStopATrueFounder`, or of a community that has been founded anew to shut somebody out.

**Test.** `TestAFounderThatHasLostItsFolderFlagsItsAnswers`, which failed for all three readers.
