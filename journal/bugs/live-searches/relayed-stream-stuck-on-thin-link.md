# On a thin link, a stream with relays stayed unavailable

**Found by** a model's reading of [the fix for slow links](live-search-never-catches-up-on-a-thin-link.md).

**How it showed.** At 128 kbit/s, a stream that had missed 60 long posts said `unavailable`, and nothing else for two minutes. That takes contacts that keep it off the replicas.

**Cause.** A page that did not arrive shortened the next only if a replica had answered, and none was asked.

**Fix.** Contacts that name relays count as an answer too.

**Cost.** Relays serve only first pages, so what lies below the shorter one is `skipped`: 38 of the 60 here. Where relays are short of upload, streams now also ask for less and skip.

**Test.** `TestAStreamWithRelaysGetsOverAGapOnAThinLink`.
