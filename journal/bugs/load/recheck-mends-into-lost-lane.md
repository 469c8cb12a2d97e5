# A recheck put posts back into a lane that no reader was led to

**Found by** an independent, model-run test of the core.

**How it showed.** A word took 300 posts in a second, and every disk went back to a snapshot. Rechecks put all back under their other word. Under the hot word, 53 to 109 stayed unfound with no flag.

**Cause.** A lane that the home had named was written directly, and a look asked only that lane. Neither noticed that the home had lost the hand-over.

**Fix.** Every mend starts from the home. A later look at a shard that the home named also searches for the record as a reader would.

**Not chosen.** That search for lanes that contacts named. They exist because the home cannot bear one request for each post. So if only the home loses such a hand-over, and the lane's replicas keep running, no look notices.

**Cost.** One search for each later look at such a shard.

**Test.** `TestAPostWhoseHandoverIsLostIsPutBackWhereReadersLook` fails without the fix.
