# Importing an export did not put back what a word had lost

Found by a tester, by reading the import's plan, and shown on processes.

**How it showed.** A range was lost for good, along with the author's device. A new device imported the export, which said "already there", and the lost words stayed empty. The same posts as plain JSON lines were put back.

**Cause.** The import lists only the author's shard. A post that is there must stay out of the import, or taking that back would delete the original. So nothing was offered, and nothing reached the words.

**Fix.** A draft can name a post by `again`. The peer reads that from the author's shard and takes the very record to its words, as adopted, so that no cancel deletes it. The import does so for each post to which a row yields, and waits until it is saved.

**Rejected,** by reasoning. Offering the post's text with no import's name. An app's post would get a second id and an edit might get another revision. It would also use the tenth of the rate that imports leave free.

**Cost.** A field in the API. On a device that has not saved them, posts that are there already now take a slot each, as those of other formats do: six hours for 10,000 at the default rate, where it was seconds.

**Test.** `TestAnExportPutsPostsBackUnderAWordThatHasLostThem`.
