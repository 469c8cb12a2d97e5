# A disk that was full for 20 s stopped all rechecks for an hour

**Found by** a tester, by reading every wait for its length.

**How it showed.** A phone's disk was full for 20 s while it posted. Later the members lost a new post, and the phone neither put it back nor held it.

**Cause.** A look that could not be noted slept for an hour, so as not to be made again at once. It kept one of the eight places meanwhile.

**Fix.** It tries the note again every 2 s, and not the look. So a full disk causes no traffic, and rechecks go on as soon as there is room.

**Test.** `TestRechecksGoOnAfterASpellOfAFullDisk`.
