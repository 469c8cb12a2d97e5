# An export waited twice for its author's last write

**Found by** a tester, whose export took 18 s under continuous posting. The manual said up to 10. It was in no release.

**Cause.** An export is two searches, for posts and for follows. Each was for `from:me`, and so waited until the last write was due. The first wait already covers all that was saved before the export began.

**Fix.** The second search names the key that the first has found, and such a search does not wait.

**Left.** An export that finds no post does not know the key, and a first page that fails is asked for anew. Either waits again if the author has written meanwhile, as the manual now says.

**Test.** `TestAnExportWaitsOnceWhileItsAuthorKeepsPosting` took 18.4 s of virtual time before.
