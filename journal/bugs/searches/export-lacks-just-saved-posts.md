# An export lacked posts that had just been saved

**Found by** a tester, with a script that posts and then exports.

**How it showed.** After 28 long posts, `murmur export` wrote 25 and exited with 0. It had the newest 24 and an older one. On a peer whose upload was busy, 13 of 60 exports lacked the one short post just saved.

**Causes.**

1. A holder's page has records up to a size, and references beyond. A reader excuses references to the last 5 s, so its page went on below posts that had merely not fitted, and its cursor never came back to them.
2. A search need not have a post until 10 s after it is saved, and an export was only a search.

**Fix.** A page that is out of bytes ends above its first excused reference, as it did above a due one. That also mends the read of a long list that has just been written. And an export asks with `patient`, which for `from:me` now waits until this peer's last write by that author is due.

**Not chosen.** Waiting 10 s in every export would also cover other devices' writes, and make each download seem stuck.

**Left.** What another device has saved in the last 10 s can be lacking, as in any search.

**Cost.** An export begins up to 9.5 s later if its identity has just written. A page of long new posts can take a second read.

**Tests.** `TestPagesDoNotPassOverNewPostsThatDidNotFit` had 26 of 31 posts. `TestAnExportHasThePostThatItsPeerHasJustSaved`.
