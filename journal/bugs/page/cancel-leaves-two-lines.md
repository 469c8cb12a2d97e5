# A cancel could leave two lines for one write

**Found by** a run of the page's tests with three in ten of the API's replies delayed by up to 1.5 s. `TestAPendingPostIsMadeOnceOutlivesAReloadAndCanBeCancelled` failed.

**How it showed.** After **Cancel**, the tray said both "It is taken back" and "It has been cancelled or deleted", each with its **Edit again**.

**Cause.** A pending write's line polls every 1.5 s, and goes away when this page cancels the write. If a poll saw the cancel before its reply came, the line ended and stopped listening. The lines of deletes, edits and profiles were built alike.

**Fix.** A line that has ended listens until the page's cancels under way have been answered.

**Cost.** None.

**Test.** `TestACancelThatAPollOvertakesHasOneLine`, in Chromium.
