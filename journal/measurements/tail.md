# The slowest 1% of searches

**Problem.** In the storm the p99 was 465 to 522 ms for words and up to 1.8 s for people, against a target of 400.
We logged every request of every search with a temporary tracer, and read those over 400 ms. All runs are in virtual time:

    murmur-lab run storm --mode virtual --peers 1000 --seed S --posts posts.jsonl.gz --set data=30 --set event=none

| p99, ms | Seed | One word | Several | People | `partial` | Lacking, flagged / silent |
|---|--:|--:|--:|--:|--:|--:|
| Before (1125ea7) | 1 | 741 | 476 | 1,754 | 1.9% | 39 / 0 |
| | 2 | 561 | 467 | 1,754 | 2.4% | 33 / 0 |
| | 3 | ∞ | 399 | 1,750 | 1.6% | 112 / 0 |
| After (as 8104edb) | 1 | 352 | 352 | 387 | 1.8% | 3 / 0 |
| | 2 | 373 | 386 | 383 | 2.5% | 0 / 0 |
| A little earlier (b716819) | 3 | 390 | 354 | 327 | 1.7% | 3 / 3 |

Each run has about 11,400 searches, and these are the seeds that we tuned on. Relays, writes and repair changed over the same
commits, and most causes below were removed together, so their gains are not known one by one.

## Where the time went

| Cause | What the traces showed | Remedy |
|---|---|---|
| A range without leases | The largest: about 1% of searches waited 1.75 s while seven holders said that they did not serve, for up to a minute. | Long-lapsed holders send their pages as doubtful, and the reader answers `partial` in three round trips, with the posts. |
| A lookup that was too sparing | When contacts' counts made another term the rarest, its lookup had asked two contacts and needed both. With one in five away, that fails an estimated third of the time. | It widens to four once it is chosen. |
| Hedges in multiples of the round trip | A reader at 170 ms waited 255 ms for replicas whose spread is 30 ms. | The margin is learned from the spread. |
| Both senders of records silent | The reader waited for a quorum, then half a round trip, and only then asked again. | It asks the quickest that has answered, as soon as the read is late. |
| One replica's false marks | A new lookup and a read of proofs: two round trips. | A quorum without marks settles it. |
| One replica's false references | A short page waited two and a half round trips for them. | That peer is asked once, and then left out. |
| The next term came late | Its timer began after the first route, and ignored refusals. | It runs from the start, and three replicas without a lease end it. Several words fell from 385 and 407 ms to 352 and 386. |
| Slow readers with several words | They forwarded only after a round trip for counts, which is all that forwarding saves. | They guess a long word. |
| Common words on relays | Routes with and without replicas could leave no quorum possible, and lukewarm relays had no page ready. | The [relay tree](../decisions/hot-terms.md). |

Four-word searches with 15% asleep and 5% frozen went from 330 to 293 ms at p99, and from 8.1 to 9.9 KB. In real time on four cores
of a busy machine, the same run gave 666 ms before, and 557 and 703 after. That shows nothing either way: the lab's timers ran up to 0.6 s late,
and the slowest searches came in bunches.

## Wrong guesses

- **A high quantile of round trips cannot be learned.** Callers stop waiting once they have a quorum, so slow replies are never measured.
  The margin comes from the quicker half. Three times its lead was too wide, because contacts are chosen for being quick.
- **"The chosen three are resolved" is not "the page is complete".** For one commit (32f5092) three empty pages could end a search
  although a fourth had shown what they left out. The lab found 3 silent gaps in 18,000 searches, all with three hostile replicas. Such a peer is now heard out.
- **Spare references are never resolved,** so asking again whenever some were cost a needless page on most late searches.

## Silent gaps

Two were once seen at ten times the true rates. We could not reproduce them (none in 13,700 searches of such a run), so we read
the code for every way to one. Any of the first three fits an overloaded network.

| Way | Needs | Known from | Closed by |
|---|---|---|---|
| The floor came from the three pages that reach furthest. Empty ones do, so three relays of one lying contact outvoted honest peers that were too busy to send records. | one lying contact | reading; the same with a standby fails a test | The pages relied on must be a quorum by themselves. |
| A relayed page's age left out the time that replies were on their way. | delays | reading | Age counts from the request. |
| A relay excused a reference that was not yet due, and served the page until it was. | several tiers | reading | The excused post bounds the page's age. |
| A second term's replica could add a deleted post after the first's tombstones were applied. So could a page, outside the range asked for. | one hostile replica | reading | A pool for each term, and pages are cut to their range. |
| A contact that relayed counted apart from the relays that it named. | one contact and one relay | reading, and a test | They count as one. |
| A replica that was also the contact had two voices, so two hostile replicas could have a post saved on accomplices. | two hostile replicas | a test; it fits the three gaps of seed 3 | One voice each (441f4de). |

The suspected fault of renames was real. A test stalls the old name's shard, and a third update was reported `saved` while the first
name still showed. The author's replicas now tell the writer which names are not yet cleared (c40e8c9).

## The hot tag's tail

In real time on 2,000 peers (ee5700b, seeds 101 and 102) the hot tag had a p99 of 436 and 468 ms. Sorting its searches by the reader's link showed two groups that no slow link explained.

| Over 400 ms | Cause | Remedy |
|---|---|---|
| 22 and 44 of about 3,600 first pages on quick links | They asked one relay, and one in five is silent or cold. | Two are asked, unless upload is short. |
| 26 of about 215 later pages, on both seeds | The first page's relays had moved on, and only then was the term looked up. | The lookup runs beside them. |

With both, and with fewer ranges in doubt, seed 102 gave 431 ms. That is a small gain for the bytes, and the target is still missed.

## Deep searches on slow links

With delays doubled, the audit of seed 201 failed twice, each time on one search that ran out of time and said so.

| Search | Round trip | Cause | Remedy |
|---|--:|---|---|
| A later page of "kind thank" | 300 ms | By our reading, it guessed the commoner word, as if it were forwarded. Past the home it had few matches to estimate from, so it read one shard and then the rest: six round trips. | The last wave for which there is time is wide, and a page that is not forwarded waits for the counts. |
| One old post of "to" | 630 ms | The home and one more shard are four round trips. | Contacts do the whole search. That crosses the slow link once. |

A test repeats each on a small network, and the run then kept its promises. Its p99 was 903 ms, against 791 at first, on machines whose CPUs were 58% used and not 44%. We have not
told those causes apart. With 3,000 audit searches in virtual time none ran out of time on a slow link, but so many were a crowd for "the", and its busy replicas failed 23. A reader whose round trip passes about 1.1 s still cannot finish such a search.

## What is left

On 2,000 peers with the hot tag (`--for 75s`, seeds 51 and 52, a199837), the p99s are 403 and 377 ms for one word, 382 and 380 for
several, and 458 and 391 for people. The last change was made after a first run of these seeds.

- **Ranges in doubt.** 1.5% to 2.6% of answers are `partial`, against a target of 1%, nearly all because a range has lost its majority to naps
  and hostile peers together. No reader can mend that. They are also about 60% of the searches over 400 ms, and a search for people meets two shards.
- **Three hostile replicas of five.** With 5% hostile, about one set in a thousand has them, so most runs of this size have one. Those seeds have 2 and 7 silent gaps in
  11,600 searches, against a target of 1. Waiting for a fourth page when all three contradict the contacts brought the 7 down from 17. Posts that
  only such a majority acknowledged are on no honest disk.
- **Slow links.** A typical round trip above 300 ms leaves no room even for a forwarded search.
- **A home that does not fill the page** costs two more round trips for the next range, because its replicas must be looked up first.
