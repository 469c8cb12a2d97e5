# One version of a profile could stand in for another

**Found by** reasoning about [short references](../cuts/short-references-hide-ties.md). No real pair was made, which takes 2^32 hashes.

**How it showed.** In a unit test, a reader took an honest page's reference to be a profile whose whole sum differed. With a farther name, that would move the page's end past people whom it had left out.

**Cause.** A reference has half a sum, and only tied posts came with the other half.

**Fix.** A replica's page of people gives the other half for each reference. A record that differs there does not resolve it, so the reader asks that replica for its own.

**Cost.** Nine bytes a reference, so about 200 for a page of them. Readers of earlier releases need no change.

**Hot pages** were mended later: [votes sign whole sums](../../decisions/four-votes.md#twins).

**Tests.** `TestATwinOfAListedProfileDoesNotStandInForIt` and `TestAPageGivesTheWholeSumOfEachProfile`.
