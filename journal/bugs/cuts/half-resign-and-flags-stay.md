# Half of the members resigned and were stopped, and the flags stayed

**Found by** an independent test of 14 processes, seven of them with full disks.

**How it showed.** No post was lost, but every answer was still flagged a minute after the stops. In virtual time the seven others stayed split, on one seed of three.

**Cause.** A peer strikes all who have left its table or none, and none if too few would be left for a whole share. The resigned go on voting, so everyone was whole and nothing showed. But they stayed in the baseline, and their stop was the loss of half of it.

**Fix.** A vote says whether its peer has resigned. A peer that is whole by such votes strikes up to a quarter at a time, in ring order, while those who have just answered still leave it a whole share. That is what would have happened had they resigned one after another.
The model is as it was: its limit on strikes serves only progress, and it has no member that votes from outside the table.

**Cost.** Three bytes in such a vote. Each quarter takes about 20 s, so those that are stopped sooner still count as lost.

**Test.** `TestTheRestStayWholeOnceManyHaveResignedAndStopped`.
