# A mild crowd got long pages flagged and empty

Fixed. **Found by** an independent, model-run test of the fixes to hot terms. It was a regression of [the rule that long pages yield](hot-tag-collapses.md#the-flags-that-grew-late).

**How it showed.** On 36 peers with no fault, 85 usual searches a second left 31 of 45 with `limit=30` flagged. And one usual search a second broke a crowd of 65 with `limit=45`: 383 of 910 were flagged. The code before that rule served both whole.

**Cause.** A relay refused long pages on the network's strain, which warns early, as soon as anybody had asked for the usual page.

**Fix.** It refuses only if it is short itself, and has lately been asked for the usual page at least as often. In one run each, the first case then flagged none, and so did the second with only the rule on demand.

**Cost.** The lasting crowd then flagged 1.1% on seed 201, as before, and 6.6% on seed 205, where an earlier form of the rule had 0.83%. Single runs of it vary that much, so the cost is not known.

**Test.** `TestOnlyTheLargerCrowdLeads` shows the count. Only the runs on processes show the whole.
