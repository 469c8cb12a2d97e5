# An older read of a followed list of mutes replaced a newer one

**Found by** a tester, by reading `rereadLists`. It was shown in virtual time.

**How it showed.** A search had a followed list read again, and that read was slow. Meanwhile the publisher added a key, and the member followed the list anew. The slow read then ended and took the key off again, so its posts showed until the next read.

**Cause.** Followed lists had their own rule for being fresh: a read began each minute, whether or not the last had ended, and whichever ended last won. The times of those reads were never dropped either.

**Fix.** They are kept as [lists of follows are](people-search-keeps-old-follows.md): one read at a time, and each copy dated by when it was complete. Whatever writes a list to the book takes the newest copy.

**Cost.** A list that cannot be read is tried every 5 s while searches use it, and not every minute.

**Tests.** `TestAnOlderReadOfAFollowedListDoesNotReplaceANewer` and `TestASlowReadDoesNotReplaceANewerCopy`.
