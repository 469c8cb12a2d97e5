Replaced by [signed pages](../../decisions/signed-pages.md).

# Three hostile relays hid a hot query's posts

**Found by** a large run of the lab, and again by a test that was written to show that a busy term needs four.

**How it showed.** With the honest relays late, three that sent empty pages gave a whole, empty answer. That was known for quiet terms. It also happened to a term with 40 posts a second.

**Cause.** A reader settled for three voices a round trip after it had first asked, with most of its time and many relays left. An [earlier fix](../load/hot-tag-collapses.md#the-scenarios-audit) required four only if two contacts
expected new posts. A contact judges that from the few writers who ask it, and often only one of four did.

**Fix.** A first page from relays takes four voices whatever the contacts expect, unless posts of the last 9.5 s fill it. The reader asks further relays, and flags the page if no fourth answers within half a tick.
So it also does when a hot tag has fallen silent, and four that agree are believed.

**Cost.** A hot query with few posts waits for a fourth relay, or is flagged.

**Left.** Four can still do it, as four replicas can. Three can for a later page, which has only the six relays of the first, and among the five contacts that search for a slow link. No test shows those two.

**Tests.** `TestThreeRelaysHideNothingThoughTheHonestOnesAreLate`, a read in `testdata/reads/relays.txt`, and `TestKnownBugFourRelaysHideAHotQuerysPosts`.
