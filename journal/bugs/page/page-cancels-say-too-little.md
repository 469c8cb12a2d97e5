# A double click cancelled two writes, and cancels and purges said too little

Found by an earlier model-run check.

**How it showed.** A double click on Cancel took two writes. A purge ended with "Nothing of it is pending now". A post that others could read "will not appear". A cancelled profile edit lost its text.

**Cause.** The next row moved under the pointer between the clicks. The page ignored the reply to a cancel, and never asked how a purge had ended.

**Fix.** The second click of a double click cancels and confirms nothing. A cancel that becomes a delete is followed until that is saved. Once a purge has left the outbox, its request is repeated with the peer's `until`, which only reports. A cancelled edit has "Edit again".

**Also.** With a key file, an edit that is overtaken is prepared again, and deleting all posts spares those made since it began, as in Go.

**Tests.** `TestADoubleClickCancelsOnePostAndSaysThatItIsOut`, `TestAPurgeSaysHowItEnded`, `TestACancelledProfileEditKeepsItsText` and `TestAnEditOfAKeyFileThatIsOvertakenIsPreparedAgain`.
