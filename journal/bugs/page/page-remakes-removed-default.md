# Removing the default identity on the page makes a new one if `from:me` is searched

Found by an independent, model-run test of the page and the latest fixes.

**How it shows.** The secret is erased, but the peer at once has a new `default` that nobody asked for. An import of an identity under that name then finds it taken.

**Cause.** The page opens a new stream when its identity changes, and a stream for `from:me` makes the default identity at its first look. [The earlier fix](../live-searches/open-stream-remakes-default.md) covers only streams that are already open.

**Fix.** No stream makes an identity. It asks every 3 s who `from:me` is, and its sweep finds what a new identity has posted meanwhile.

**Tests.** `TestANewStreamDoesNotRemakeARemovedIdentity` and `TestAStreamGivesTheFirstPostsOfAnIdentityThatIsMadeLater`.
