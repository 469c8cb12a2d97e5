# Searches for people by one letter are flagged

Open. **Found by** the project's own run at [400,000 peers](../../measurements/scale.md), where 37% of them were.

**How it shows on one machine.** A letter's home gets its full-size rate of 11 searches a second, just below the 12 at which relays begin. It has its full-size shape too: more hand-overs than a page lists, and more names than a page holds.
Half of the readers have slow links. Less upload stands for its replicas' other work. One run of 30 s each on 40 members, flagged of 311:

| The replicas' upload, kbit/s | No renamed profiles | With two replicas asleep | 400 renamed | With two asleep |
|--:|--:|--:|--:|--:|
| 800 | 0 | 0 | 0 | 0 |
| 400 | 0 | 0 | 26 | 7 |
| 250 | 7 | 14 | 200 | 92 |

At 8 searches a second the shares were much the same. [An earlier try](hot-tag-collapses.md#people-by-one-letter) with 400 kbit/s or more had found next to nothing.

**Cause.** Five replicas carry all readers below the rate of relays, whatever a page costs and whatever upload they have left. A page of people is dear, since each profile that was renamed away adds a mark to it for good.
Whether the large run failed for this reason is not known. It was starved, it predates notices, and its renames were not counted.

**Tried in vain.** One run each:

| Attempt | 400, renamed | 250, renamed | 250, two asleep |
|---|--:|--:|--:|
| None | 26 | 200 | 14 |
| A replica that is short of upload gives notice of a crowd from a third of the rate (174c631) | 5 | 89 | 5 |
| A full page of people leaves its marks out (ccc1e68) | 0 | 67 | 6 |

Neither removes the flags. Six roots read the home about five times a second, with longer pages, so relays spare it little at this rate. The first attempt would also give every warm word in a strained network a tree.
The second rests on the marks that a reader infers from a full page. It infers none while it lacks that page's records, so a former name could show with no flag.

## Outlines took the upload of the votes

When [lanes came to last](../../decisions/lanes-that-last.md), the test went from at most 3 flags in 130 to between 39 and 127.

**Wrong guess.** We blamed the reads that spend more bytes under strain, and the last call. With both off, 121 were flagged. Runs of the merges before them showed where it began, and a trace of one holder's upload showed why.

**Cause.** Contacts asked for an outline of the letter's home, as for any young and busy term. An outline lists the hand-overs of the last 90 s. But people are in the order of their keys, so each page listed 64 hand-overs, in 2.8 kB,
and never reached far enough to count. So each keeper asked again after 600 ms, and now asked all seven holders at once. Those pages come out of the same share as votes, and count against the same topic.
No root could get its first records, so no relay had a page.

| Flagged of 130, seeds 1 to 7 | |
|---|--:|
| Before (seeds 1 to 3) | 118 to 122 |
| A root that is refused asks for half as many records, down to 11 | 40 to 61 |
| **Only lists of posts have outlines** | 3 in each |
| Both | 3 in each |

The smaller portions were not taken, since they add nothing once the waste is gone. They may yet help a home that is short for another reason: a holder refuses its largest answers first, and those are what a cold root needs.

**Test.** `TestKnownBugSearchesForPeopleByOneLetterAreFlagged` is expected to fail.
