# One caller within a gateway's limits emptied everyone's searches

**Found by** an independent, model-run test of the clients.

**How it showed.** One address searched for 16 words joined by `OR`, nine times a second. Of another's 20 searches, 15 to 17 were `partial` and empty.

**Cause.** A search was charged by its bytes, so 16 shards cost one token.

**Fix.** A search pays at once for the shards that it is sure to read, and afterwards for the others that its answer lists, such as those of a common username.

**What is left.** The upload is not shared out by caller, so enough addresses can still fill it. A caller who hangs up before the answer pays only the first part.

**Cost.** A feed of 100 authors with no word costs 100 tokens, where it cost 15.

**Test.** `TestASearchCostsItsCallerATokenForEachShard`.
