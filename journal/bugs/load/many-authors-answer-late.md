# Many searches among many authors were answered late

Fixed in part. **Found by** rerunning the model-run check of [their memory](many-authors-memory.md).

**How it showed.** 300 callers each asked one peer for the posts of 1,000 authors, and came back half a second after a refusal. The slowest answer took 7.5 and 12 s in two runs, by the peer's own count.

**Cause.** A peer has one core, and a profile showed it full. The callers' script was not to blame.

| Work | Cost |
|---|---|
| Parsing a query, before its time began to count | 11 ms |
| A goroutine, two matchers and a pool for each author that was left at the deadline | about as much |
| Decoding a query string twice, even to refuse it | 0.5 ms |
| Beginning and calling off 1,024 reads at once, of which the upload could send under a hundred a second | a fifth of the core, or more |

The turnstile counted each search as one, so it let 256 in together.

**Fix.** The time counts from before the parsing. Authors that are left at the deadline are only listed. The parser no longer allocates for each ASCII character. The peer reads 256 authors' shards at once, and not 1,024.
The HTTP API takes on 1.1 MB of long searches at once, which is sixteen of these, and refuses more before it decodes them.

Each row is one to three runs of 12 to 20 s on three cores of a shared machine. The figures are the seconds that callers waited for an answer, median and slowest.

| Version | 40 callers | 300 callers |
|---|---|---|
| Before | 2.7, 4.6 | slowest 7.9 |
| Room for 32 in the peer's own admission, and no work past the deadline (d231860) | | slowest 8.5 |
| Room for 2 there | | 1.9, 4.0 |
| The fix, but with 1,024 reads | 1.9, 3.3 | 2.3, 4.2 |
| The fix | 1.8, 2.5 | 1.9 to 2.2, 2.5 to 3.5 |

By the peer's own count, the check that found it now has 2.2 s for its slowest answer, and 272 MB where it had 688 (one run each).

**Wrong guess.** That a bound on admissions would do. Even two searches at once were late, since a refusal cost a millisecond and hundreds stood before each of their steps.

**Still open.** The HTTP server needs a third of a millisecond to read a request of 70 kB before any of the peer's code sees it, and Go's scheduler has no priorities.
So enough callers always fill the core, as on any starved machine. Sixteen searches that begin together also end together, and the last of them is late. A smaller room would lessen that, and refuse an app with a few users.

**Tried: room for one.** With a single long search under way, and every other refused undecoded, three runs on four cores of a busy machine still had a reply of 2.0 to 2.3 s, among 600 or 1,200 callers.
So it refuses far more and is still late. It was not kept.

**Cost.** A seventeenth search among 1,000 authors gets a 503, in a cut too, and even if it has a word and would have been quick. Query strings of up to 8 KiB, about 100 authors, are never refused for their size.
With no upload limit, more than four searches among hundreds of authors wait for each other, where sixteen did not.

**Tests.** `TestAuthorsThatAreLeftWhenTimeIsUpAreOnlyListed` and `TestOnlySoManySearchesAmongManyAuthorsAreTakenOn`. `TestKnownBugAFloodOfSearchesAmongManyAuthorsIsAnsweredLate` is expected to fail.
No test shows that parsing counts, since it takes no virtual time.
