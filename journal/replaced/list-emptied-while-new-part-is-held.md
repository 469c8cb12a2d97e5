Replaced by [sets of keys](../decisions/sets-of-keys.md), which have no copies and no notes.

# Adding one key emptied a published list of mutes

**Found by** an independent, model-run test on real processes.

**How it showed.** A phone added a key and lost its link. Its new part was then held or cancelled, and the old one was deleted all the same.

**Cause.** That delete waited only for parts that were pending and not held.

**Fix.** It waits for held ones too, and is cancelled with them.

**What is left.** An app's delete that has never reached the network does not know that its post is a part, and so is not cancelled.

**Test.** `TestAListKeepsItsKeysIfItsNewPartIsHeldOrCancelled`.
