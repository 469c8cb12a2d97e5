# Bluesky's "signed in only" was heeded only in a CAR file

**Found by** an independent, model-run test of the clients.

**How it showed.** Posts as Bluesky's API shows them were published unasked, though each had `!no-unauthenticated` among its author's labels.

**Cause.** Only the reader of CAR files looked for the label.

**Fix.** Every record of Bluesky's is in doubt unless its author's labels, or the profile in its CAR file, show that the account is open.

**Cost.** Bare records and pages of `listRecords` now need `--was-public`, or a yes at a terminal.

**Test.** `TestBlueskyNeedsAWordUnlessTheAccountIsShownToBeOpen`.
