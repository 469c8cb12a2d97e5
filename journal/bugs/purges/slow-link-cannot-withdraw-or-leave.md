# On a slow link a list could not be withdrawn, and a key could not leave

**Found by** an independent, model-run test of the clients.

**How it showed.** At 1 Mbit/s and a round trip of 0.3 s, `mute-list withdraw`, `mute-list follow` and `leave --key` exited 3 five times running, with every peer up.

**Cause.** `AllMatches` asked for pages of 100, which never fit into 2 s there, and gave up at the first that was `partial`.

**Fix.** It shares [the export's reader](../imports/export-holds-deleted-posts.md), which asks for shorter pages until they are whole.

**Test.** `TestAllMatchesAreListedOnALinkThatCarriesOnlyShortPages`.
