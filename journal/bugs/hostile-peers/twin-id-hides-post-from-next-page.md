# An edit with a chosen ID hid another author's post from later pages

**Found by** a tester, by reading `walk.go`, and shown through the plain API.

**How it showed.** A stranger published an edit whose ID ended like that of somebody's post. A reader's first page was flagged by an ordinary stall, and had the stranger's post. The next pages were whole, and the other post was on none of them.

**Cause.** The cursor of a flagged page names the posts that it gave by the last nine bytes of their IDs. Those were a hash of the post until there were edits. An edit names them freely, and no first version need exist.

**Fix.** The cursor has nine bytes of a hash of the whole ID, which includes the author. Its first byte is new, so a cursor of the old form is refused and does not repeat posts.

**Elsewhere.** A reference has a record's date and its own sum, also for an edit. A cursor of people has the first 64 bits of keys, which take a secret each to try. A mark is the last four bytes of an ID, so anyone can copy it, and a hash of 32 bits would take only minutes to match. It stays, since it stands for no post: it makes the reader fetch the proof, and a page that could not is flagged and leaves the post to the next.

**Cost.** A walk that has met a flagged page cannot go on across the upgrade.

**Test.** `TestAGivenPostDoesNotStandForAnotherWhoseIDEndsAlike`.
