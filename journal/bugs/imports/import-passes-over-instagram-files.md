# Files of Instagram posts were passed over in silence

**Found by** an independent, model-run trial of public reports.

**How it showed.** An export of 2026 had a `posts.json` beside `posts_1.json`, and the import neither read nor named it. Naming `posts_1.json` said nothing of `posts_2.json`.

**Cause.** Only Twitter's unread files were listed.

**Fix.** Meta's are named too.

**Not chosen.** Reading `posts.json`. In that export 73 of its 196 records were archived posts, and yet marked `Published`.

**Test.** `TestFilesOfMetaThatAreNotReadAreNamed`.
