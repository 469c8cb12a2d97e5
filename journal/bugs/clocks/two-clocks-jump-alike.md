# A post was dated 400 days ahead

**Found by** the lab: `handover`, seed 5041.

**How it showed.** Two peers' clocks jumped 400 days ahead. One dated a post by that, which was then pending for good.

**Cause.** One peer that agreed with a jumped clock was taken to show a stop that the system had not counted, and every earlier sample was dropped.

**Fix.** They are dropped once three agree. Before that they are only set aside, and count again as soon as one peer disagrees.

**What failed.** Simply waiting for three also passed the seed, but left a virtual machine that has been stopped behind the time for longer, as `TestOneSampleEndsASuspend` showed.

**A second cause.** If the first peer to be heard after the jump had jumped alike, the wrong time still counted as confirmed, because the samples that were set aside counted as its witnesses. They no longer do, so a post waits for its date.
A virtual machine that has been stopped now needs as many samples before it posts as a peer that starts. `TestOnePeerThatJumpedAlikeConfirmsNoTime` fails without that.

**What is left.** Among five members or fewer, two clocks are enough to confirm a time until the next is heard.

**Test.** `TestAPeerThatJumpedAlikeDoesNotPassForASuspend`.
