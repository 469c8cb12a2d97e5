# After a delete was cancelled elsewhere, the tab hid the post in every search

Found by an independent, model-run test of imports and the page.

**How it showed.** A delete made offline on the page was cancelled by a command. The page then said "Nothing matches" of a post that its peer found.

**Cause.** The id stayed in the tab's list of deleted posts, unless that tab's own button cancelled the delete.

**Fix.** An answer that holds the post overrules the list, if it was asked for 10 s after the delete left the outbox, and the page asks at that time. If the delete's line in the tray sees the cancel, the post is back at once.

**Test.** `TestAPostWhoseDeleteIsCancelledElsewhereIsShownAgain`.
