# Held posts locked their caller's address out of a gateway

**Found by** an independent test. It was a regression since 4fead28f.

**How it showed.** A gateway took ten posts of 50 words while offline, and their author purged elsewhere. It then held the ten, and answered every later post from that address with a 429.

**Cause.** A caller's share of the outbox counted the terms of held writes, which take no upload and never end.

**Fix.** A write that a purge or a later profile holds counts for nothing if it gives up its place to a new write. One that has partly gone out cannot, so it counts as a place, 16 terms.

**Cost.** One caller's held writes may fill more of the outbox, from which the oldest are cancelled. Thirty that have partly gone out still fill a share until the app deletes them. If they did not, one caller could fill the outbox for good.

**Test.** `TestHeldPostsDoNotLockTheirCallerOut`.
