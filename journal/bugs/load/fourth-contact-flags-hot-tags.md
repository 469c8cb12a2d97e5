# The fourth contact flagged a hot tag's searches

**Found by** `TestKnownBugAHotTagIsFlaggedAmongStallsAndNaps`, whose limit is 25% flagged. It had 7 to 11% before [a whole answer took four](../hostile-peers/three-liars-give-a-whole-answer.md), and about 42% after.

**Cause.** A relay's votes counted only once four contacts had named the voters in that very lookup. A hot tag's contacts are short of upload, so reads timed out with one to three routes.

**Fix.** A reader already kept a hot home's confirmed holders for 20 s, for later pages. A first page now goes by them too, and most end with one or two routes.

| Single runs in virtual time | Flagged, by seed from 1 |
|---|---|
| Keepers ask no standbys | 43% |
| Strained lookups ask three contacts only for a gist | 50% |
| **The kept holders** | 21, 1.9, 0.9, 3.7, 19% |
| The kept holders, and gists | 1.8, 6.6, 5.7, 0.8%, and 17% in a further try |

Gists made no clear difference, and were left out.

**Cost.** A first page counts the vote of a peer that stopped being a holder up to 20 s ago.

**What is left.** In the bad runs nearly every search of the last three seconds is flagged. In the one run whose polls were traced, only four or five holders voted, and the roots' last polls got too few votes. That is the test's known bug.

**Tried later: roots borrow for their polls,** as [busy holders do](busy-holders-cannot-vote.md) for their votes. In a trace of seed 4, roots had four votes and no page, since nobody had sent the records.
Their requests for those were refused by the holders, or ran out of time in their own queues. Later the holders' own searches were in doubt too.
These many of about 2,050 answers were flagged, in one run each. That is no gain, so it was not kept. Probably the four holders that are awake have no more upload to give.

| Seed | 1 | 2 | 3 | 4 | 6 | 7 | All |
|---|--:|--:|--:|--:|--:|--:|--:|
| As it is | 66 | 276 | 341 | 433 | 119 | 158 | 1,393 |
| Roots borrow | 55 | 262 | 90 | 543 | 174 | 218 | 1,342 |

Seed 5 flagged two thirds of its answers, though none lacked a post. That was not traced.

**Tests.** That one, and the transcript with `held` in `internal/search/testdata/reads/relays.txt`.
