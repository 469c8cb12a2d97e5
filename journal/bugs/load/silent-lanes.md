# Silent lanes keep a search from saved posts

Fixed by [folding](../../replaced/folding-lanes.md), and then by [fewer lanes](../../decisions/lanes-that-last.md). **Found by** the project's own runs at [100,000 peers and more](../../measurements/scale.md). [An earlier step](hot-tag-collapses.md#silent-lanes) got a reader past about 300 lanes.

**How it shows.** A word's newest posts lie below seven ranges of 64 empty lanes. Its first page is empty and flagged. The cursor goes on, so no post is lost and no answer is wrong.

**Cause.** Any lane may hold a newer post, and only its own replicas know. So a reader must hear three of them for each lane, which takes 1.7 kB of its upload. It has about 720 kB for one search.

**Tried in vain** (9e25ab1). One run each on 20 members, with the reader's upload in kB:

| Each added to those above | 4 ranges | 5 | 7 |
|---|---|---|---|
| As it is | whole, 562 | flagged, 678 | flagged, 690 |
| 250 reads at once, and no bound of 400 in all | whole, 572 | whole, 687 | flagged, 722 |
| Lookups of lanes that ask three contacts, not four | whole, 523 | whole, 637 | flagged, 722 |

That gains one range, and lets every deep search take all of its peer's upload, so it was removed. **Wrong guess:** that the reader's budget is the only bound. With none, the second row still flagged seven ranges. That was not traced.

**Why no order of reads can fix it.** The answers needed grow with the lanes, and 2 s of upload do not.

| Rejected on paper | Why |
|---|---|
| One request for all of a peer's lanes | It would pass the test, whose 20 members each hold a hundred. In a large network no two lanes share a peer. |
| Remembering that a lane was silent | That is true for only 10 s, and the first search has nothing to remember. |
| A summary of each range at the home | A post can be dated back, so lanes would have to be sealed first. Peers of the last release know no seal, and would save posts that the summary hides, with no flag. |

Sealing is the real fix. It needs a new kind of hand-over, a place for later posts of that range, and its own model.
