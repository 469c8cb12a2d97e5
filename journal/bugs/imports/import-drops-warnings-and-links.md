# Imports dropped a Nostr warning and a Bluesky link, and refused valid JSON

Found by an earlier model-run check, and named in the project's own documents.

**Cause.** A warning was known only by its reason. Bluesky's posts were read as plain records, whose text has just the start of an address. Any object but an outbox was expected on one line.

**Fix.** A warning without a reason is the line `CW`. Links come from a post's facets and card. Objects may take several lines, and one may hold `records` or `statuses`.
Such a list must be of a known format, since the rest of the object is not read and could say "private". Favourites and bookmarks beside it are skipped.

**Tests.** `TestWarningsAndLinksOfNostrAndBluesky`, `TestJSONThatHoldsAListOfPosts`.
