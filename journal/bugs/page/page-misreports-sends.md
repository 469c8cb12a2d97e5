# The page hid a real doubt about a post, and raised false ones

**Found by** a model-run test of the page in Chromium.

**How it showed.** After a reload during a send, nothing said that the post might be public, so a corrected draft made a second. With a stalled peer the dialog showed only a disabled button, for two minutes. Changes that failed while reading "may have gone through", and a post of "!!!" was "stored on 0 shards".

**Cause.** The doubt was kept, but shown only as the last try's error. Whether a write might have happened went by the error's code, and not by the step that failed.

**Fix.** The tray tells of a doubt after a reload, and the dialog for as long as it lasts. The dialog also says that it waits. A failed proof, read or prepare has changed nothing, and is reported so. The proof, which precedes every request, gets a read's 10 s.

**Cost.** None.

**Test.** `TestAReloadDuringASendSaysThatThePostMayBePublic` and `TestAWriteThatWasNeverSentIsNotInDoubt`.
