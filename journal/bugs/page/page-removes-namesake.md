# The page could erase the secret of an identity that had just taken a name

**Found by** the project's own journal.

**How it showed.** Between the page's check of a name and its request, another program gave that name to a new key. The page then erased the new secret.

**Cause.** The route took only a name, so the check and the removal were two steps.

**Fix.** The route also takes `NAME:KEY`, and the peer compares the key under the lock of the removal. The key alone would not do, since two names can share one.

**Cost.** None.

**Test.** `TestRemovingAnIdentitySparesOneThatHasJustTakenItsName`.
