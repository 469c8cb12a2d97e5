# A post was imported though another row called it private

**Found by** an independent, model-run test of the clients.

**How it showed.** Two joined exports had a post twice, once as private or deleted. The command counted one row as not public and published the other. Two rows with one id and different texts were both published, and `edited_at` ignored the row's zone.

**Cause.** A row could hide another only by its id and second, and that second was read in `--zone`, not in the row's own.

**Fix.** All of a row's times are read by one function. A row that is not public hides those with its id and minute, its text and minute, or its text and id, and a hidden row hides its copies. If the last edit of one id has several texts, none is published, since any may be the one that was taken back.

**Cost.** A public post is left out if a private one of the same minute has the very same text. The survey keeps three more hashes for each post.

**Test.** `TestARowThatHidesAPostHidesItsCopies` and `TestRowsOfOneIDMakeAtMostOnePost`.
