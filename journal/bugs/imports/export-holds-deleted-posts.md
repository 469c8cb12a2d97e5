# A successful export held deleted posts

**Found by** an independent, model-run test of recorded histories.

**How it showed.** An export on a storing peer whose link had just returned exited 0, and held a post whose delete had been saved 12 s before.

**Cause.** `Export` took a `partial` page that had results, since its cursor later brings what the page lacked. But a peer that is cut off fills such a page from its own stale copy, and nothing takes a line back.

**Fix.** `wholePages` gives no result of a partial page. It asks again from the same cursor, for a quarter as many, and grows the page by one after each success.
It follows a partial page's cursor only if that page is empty. `AllMatches` uses it too, and so do lists of mutes, imports and `leave --key`. Purges already took only pages that vouch for their range.

**Cost.** After one flagged page an export reads shorter pages for a while. With the network down, `AllMatches` fails after four tries and not one.

**Test.** `TestAnExportIsWholeOrSaysThatItIsNot`. Its old form expected the results of flagged pages in the file, which was the bug.
