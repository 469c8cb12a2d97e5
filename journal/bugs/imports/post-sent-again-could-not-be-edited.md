# A saved post could not be edited while an import sent it again

**Found by** a tester, once. It was in no release.

**How it showed.** While a draft with `again` was pending, an edit of that post got a 409, "cancel it and post again", though the write was listed as not cancellable.

**Cause.** An edit was refused whenever the outbox had its post's first version. That is meant for a post that may yet get another date, or never go out. One that was found on the network can do neither.

**Fix.** An adopted post can be edited. The two writes then meet as a post and its edit do from two devices.

**Test.** `TestAPostCanBeEditedWhileItIsSentAgain`.
