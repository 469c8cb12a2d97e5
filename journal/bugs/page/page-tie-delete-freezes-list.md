# Deleting the last post shown, among many of one date, froze the page's list

Found by an independent, model-run test of the page and the latest fixes.

**How it showed.** With 300 matches of one timestamp, the page offered new posts that did not exist, and kept deleted ones.

**Cause.** A refresh read on until it met the list's last post or an older one. With that post gone and the rest of the same date it met neither, and took 200 more posts for new ones.

**Fix.** It also stops at a post of the same date that comes later in the peer's order, which is that of the ids' bytes.

**Cost.** That refresh can lengthen the list by up to a page of posts of the same date.

**Test.** `TestAListOfOneDateIsMendedAfterItsLastPostIsDeleted`.
