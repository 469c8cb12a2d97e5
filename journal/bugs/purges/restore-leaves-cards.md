# Cards were not restored

**Found by** an independent, model-run test of the core.

**How it showed.** New authors posted on a side that had retired the rest, and its members restarted. After the sides met, searches found all 120 posts, but a fetch by id said of 20 to 60 that they did not exist.

**Cause.** Restoring passed over whatever cannot take a loan. It relied on the author's replicas, who publish the card when the first post comes, but not when it comes in a bulk copy.

**Fix.** Cards are restored like any other record. They need no admission.

**Cost.** One round of offers for each card that a visit has not placed.

**Test.** `TestDeletesAndCardsAreRestoredThoughTheirAuthorsShardsNeedNothing` fails without the fix.
