# On a slow link, streams, purges, exports and edits never ended

**Found by** an independent, model-run test of recorded histories.

**How it showed.** At 256 kbit/s a stream that had missed 120 long posts gave 22 and never caught up, while replicas sent it 700 kbit/s. At a round trip of 2 s it never opened, and an export gave nothing.
[A purge](../purges/purge-never-ends-on-a-thin-link.md) and [an edit](../writes/profile-edit-never-saved-on-a-slow-link.md) stuck alike.

**Cause.** Each asked for 100 posts within a search's time, and then asked the same again. Two of five such reads had copies of a rule that added time for long round trips.

**Fix.** `search/patience.go` has one rule for all. A read has grace for the link's round trips. A page that replicas answered and that did not arrive quarters the next, which also gets more time. A read with grace has one sender and hedges later, since spare pages only share the link.
Exports and lists work above the API, so `Request.Patient` gives them the link's grace once their pages are down to one post.

| Rejected, by reading | Why |
|---|---|
| One page size for a whole peer, or a whole stream | A missing shard would shrink everybody's pages, and a quick head would undo what a catch-up had learned. |
| Say `skipped` after some failures | The link can carry the posts. |

**Cost.** Where round trips take over 0.3 s, a read that fails takes about eight, so `unavailable` comes later. A peer of an earlier release refuses `patient`, which a client sends only after three failed pages.

**What is left**, by reading. A relay's page that does not arrive looks like a relay that is short of upload, so it earns no more time. On a thin link, a stream of a query with relays can stay `unavailable`.

**What failed.** At first a stream whose pages had shrunk opened with fewer than 20 posts. `TestAStreamOpensWithAFullPageThoughItsReadsAreShort` holds that.

**Test.** `TestALiveSearchCatchesUpOnAPoorLink` and `TestAnExportEndsOnAPoorLink`.

We tried to show what is left. A stream with relays opened over 30 of the longest posts in 14 s at 128 kbit/s, 20 s at 64 and 31 to 42 s at 32, on three seeds in virtual time. It never said `unavailable`.
That was one page with no loss, so it does not rule the case out.
