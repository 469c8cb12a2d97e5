# Removing the default identity on the page makes a new one if `from:me` is searched

Found by an independent, model-run test of the page and the latest fixes. It is still open.

**How it shows.** The secret is erased, but the peer at once has a new `default` that nobody asked for. An import of an identity under that name then finds it taken.

**Cause.** The page opens a new stream when its identity changes, and a stream for `from:me` makes the default identity at its first look. [The earlier fix](bug-open-stream-remakes-default.md) covers only streams that are already open.

**No fix was tried.** A stream could leave the identity unmade, since it asks every 3 s who `from:me` is. But the API's manual says that it makes one, and no test shows yet that such a stream would miss none of an identity's first posts.

**Test.** `TestKnownBugANewStreamRemakesARemovedIdentity`, which is expected to fail.
