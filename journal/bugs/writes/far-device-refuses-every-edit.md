# On a far link, a new device refused an edit however often it was repeated

**Found by** the fix for [edits on slow links](profile-edit-never-saved-on-a-slow-link.md), which left it.

**How it showed.** At a round trip of 2 s, an edit without a username got a 503 that said to try again.

**Cause.** Each request gave the read of the profile a second, and then dropped it.

**Fix.** The profile is then read in the background, at the link's pace, so a repeat succeeds.

**Rejected.** Waiting for that read, which breaks the 2 s. Taking the edit as pending, since it must be refused if there is no profile, and a write is refused at once or never.

**What is left.** The first request is still refused: `TestKnownBugANewDeviceOnAFarLinkRefusesAnEdit`.

**Test.** `TestANewDeviceOnAFarLinkTakesAnEditThatIsRepeated`.
