# The page wrote and deleted as the wrong identity

Found by an earlier model-run check.

**How it showed.** "Delete all your posts" just after a switch deleted the previous identity's. A write went out as `default` after a reload with the peer down, in a new tab after a key file, and by "Edit again".

**Cause.** A chosen name that was not in the list stood for `default`. The profile dialog kept the last identity's buttons until two requests had come back. "Edit again" kept only the text.

**Fix.** The choice never changes by itself, so a write as an unknown identity fails. A dialog holds the identity that it shows, and sends its key, since a name can pass to another key. The old steps go before anything is loaded, and late replies are dropped. Each confirmation names its identity. A draft that was tried or taken back keeps its author.

**The same mistake elsewhere.** A save that ended after a switch enabled or closed the other identity's form. A list for `from:me` kept the previous identity's posts and cursor.

**Left.** Removing an identity goes by name. The page checks the key one request earlier.

**Tests.** Those of `identity_test.go`, and `TestFromMeShowsNothingOfThePreviousIdentity`.

**A slip on the way.** With the identity shown before its profile had come, the form could be used sooner, and the reply then closed "App data" again. Three runs side by side on two cores showed it once. `TestWhatIsOpenedWhileAProfileLoadsStaysOpen` covers it.
