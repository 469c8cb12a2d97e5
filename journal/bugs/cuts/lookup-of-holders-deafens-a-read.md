# A read heard nothing while it looked up the holders

**Found by** the project's own tests: `TestARelayedSearchCrossesASlowLinkOnlyTwice` failed on 3 seeds of 48.

**How it showed.** A search over a link of 400 ms took 972 ms, although a relay's page that needed no votes was on its way.

**Cause.** Another relay's page had come first, with votes, and too few contacts had named the holders. The read then made a lookup in its own loop, and took no event until that ended.

**Fix.** The lookup runs beside the calls. The test passes 72 seeds of 72.
