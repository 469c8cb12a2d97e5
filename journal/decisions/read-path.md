Partly replaced by [reads-ahead](reads-ahead.md): forwarding.

# A read path that can be read

**Problem.** One read was a hidden state machine. Its outcome had ten booleans, `makeDo` looked like a predicate and sent requests, and relays were
asked from over a dozen places. The package's own tests covered 16% of it, so each rule was checked only by whole networks. One such test failed a run in ten:
two relays that called their pages doubtful got an answer flagged, because no rule asked a third.

## The design

| Part | Where | Before |
|---|---|---|
| Whose answers count | `quorum.Tally` | Methods of a round that read the clock and the endpoint |
| Whom to ask first | `readPlan` | Flags that were tested as the read went |
| What is wrong with a page | One ordered `flaw` | Ten booleans |
| Whom to ask next | Five hedges in a table | Branches of `makeDo`, `divert` and `hedgeRelays` |
| I/O | `quorum.Driver`, which writes use too | A goroutine with its own retry loop for each peer |

One rule replaces those for relays that are slow, busy, doubtful or suspect: keep four hopeful. Forwarding a first page became a case of delegating a search.

On two seeds of the storm the rewrite alone moved the p99 from 364 and 446 ms to 382 and 432, which is noise. The package's tests now cover 40% of it.

**It is not shorter.** `search` went from 5,600 lines and 124 constants to 4,830 and 74, but `relay` took 1,090 and 44 of those, and `quorum` grew by 120 lines.
Few hedges turned out to be useless, and two rules were added.

## Each hedge by itself

The switches are in efbe564 and 2fac99d. A run has about 7,400 searches and few posts:

    MURMUR_FEW_POSTS=1 MURMUR_WITHOUT=NAME murmur-lab run storm --mode virtual --peers 400 --load 4 --for 60s --seed 11 --posts posts.jsonl.gz \
        --set data=60 --set warmup=20s --set lead-in=5s --set settle=5s --set event=none

*Tail* is the mean of the slowest 2%, with waits capped at 800 ms, since a p99 moves by 10 ms for nothing. Differences under 5 ms and 0.7 kB are noise.
These runs are from before reads waited for a fourth page.

| Without | p99, ms | Tail, ms | Over 400 ms | kB a search | Outcome |
|---|--:|--:|--:|--:|---|
| nothing | 347 | 367 | 21 | 19.5 | |
| asking again for records | 368 | 433 | 46 | 19.0 | Kept. 14 answers lacked a post. |
| the standbys | 373 | 423 | 51 | 19.2 | Kept. 255 were flagged, not 182. |
| forwarding | 365 | 384 | 29 | 16.8 | Kept, for [fewer readers](#forwarding). |
| the standbys at once on a slow link | 363 | 384 | 36 | 20.1 | Kept |
| the next term when three have no lease | 360 | 378 | 29 | 20.2 | Kept |
| looking up a second term beforehand | 357 | 377 | 30 | 19.9 | Kept |
| guessing the term on a slow link | 361 | 375 | 26 | 19.4 | Kept |
| a third sender on a slow link | 357 | 374 | 28 | 19.8 | Kept |
| ending at once when five doubt | 359 | 373 | 24 | 19.6 | Kept |
| the next term after three round trips | 348 | 369 | 18 | 20.2 | Kept: nothing else helps when a whole set is silent. |
| the standbys when three doubt | 352 | 367 | 22 | 19.4 | Kept: its transcript showed a needless flag without it. |
| waiting when one page marks a result | 348 | 366 | 22 | 19.6 | Kept for relays, where it spares two round trips. Its gain is not shown. |
| waiting when replicas name strangers or a page is meagre | 347 | 368 | 19 | 19.6 | **Deleted.** The wait for a fourth page includes both. |
| senders among a second route's replicas | 352 | 369 | 24 | 19.4 | **Deleted** |

Relays were measured with the event on, by the mean of the hot tag's slowest 5%. Two runs that should have been alike differed by up to 40 ms, so only the first row is sure.

| Without | With it, ms | Without, ms | Outcome |
|---|--:|--:|---|
| taking relays from several contacts (new) | 391, 408 | 456, 484 | Kept. It also takes 15 to 23 ms off the median. |
| the last relays for a later page | 408 | 432 | Kept |
| asking for records as soon as a sender's page lacks them (new) | 391, 381 | 399, 410 | Kept |
| the replicas when unshielded relays are overdue (new) | 391, 381 | 396, 405 | **Deleted** after the last runs below. It sent more of a crowd to the replicas, for no sure gain. |
| contacts as relays in a flare | 391 | 409 | Kept |
| a quorum at once unless every contact expects a live page (new) | 408 | 409 | Kept, as it is no longer than believing the first. |
| a cold contact searching in a flare | 391 | 400 | **Deleted.** Replicas now tell all contacts of a crowd. |
| waiting for a second contact if the query seemed hot | 391 | 394 | **Deleted**, for the same reason. |

Unpadded requests after three refusals went unmeasured with the rewrite. The three senders of a wide wave of shards were not measured either.

## Three liars answer first

Two storms had a silent gap. In one, three of the four contacts that searched for a slow reader were hostile. In the other, three hostile relays with three sponsors
made a quorum, which taking relays from several contacts had made likelier. Liars need fetch nothing, so they win the race.
A fourth page is now awaited from relays and contacts as from replicas, and five contacts are asked. That costs the hot tag 1 to 3 ms at the median.
The fourth page from replicas costs every class 15 ms at the median and 11 at p99.

## Forwarding

It was the dearest hedge: each contact reads five replicas. Contacts now fetch 22 records and not 32, and readers forward from a round trip of 165 ms and not 135.

| Readers forward | Tail on seed 13, ms | kB | Tail on seeds 11 and 12, ms | kB |
|---|--:|--:|--:|--:|
| from 135 ms | 373 | 22.6 | | |
| **from 165 ms** | 377 | 18.2 | 385, 452 | 18.7, 19.4 |
| never | 377 | 16.0 | 394, 470 | 16.7, 17.2 |

## What the traces also showed

- A relay a tick ahead of the sender marked a deleted post, and the reader went to the replicas for the proof: under one hot search in 200, at two more round trips. Relays now send three tombstones in full.
- Pages in some languages outgrew their padding at every sender. Slow readers now pad for the longest, which gains up to 4 ms of tail.

## All of it

These seeds were not tuned on. Before is 1463afd, which has the rewrite and the replicas' fourth page, and after is f2df779.

    murmur-lab run storm --mode virtual --peers 500 --load 2 --for 60s --seed S --posts posts.jsonl.gz --set data=60 --set warmup=20s --set settle=5s

| p50 / p99, ms | Seed 21, before | After | Seed 22, before | After | Seed 23, before | After |
|---|--:|--:|--:|--:|--:|--:|
| All | 182 / 387 | 182 / 374 | 187 / 476 | 187 / 467 | 174 / 386 | 174 / 361 |
| One word | 182 / 362 | 183 / 358 | 184 / 401 | 188 / 462 | 173 / 351 | 174 / 352 |
| Several words | 181 / 369 | 181 / 367 | 182 / 435 | 183 / 446 | 173 / 386 | 172 / 376 |
| Hot tag | 176 / 433 | 171 / 421 | 186 / 594 | 177 / 491 | 170 / 441 | 164 / 358 |
| Hot tag plus word | 183 / 387 | 180 / 366 | 189 / 443 | 189 / 395 | 174 / 382 | 173 / 356 |
| People | 198 / 416 | 196 / 414 | 200 / 593 | 205 / 512 | 188 / 331 | 188 / 358 |
| Flagged | 1.9% | 1.9% | 6.7% | 7.2% | 3.7% | 3.7% |
| kB a search | 27.0 | 26.0 | 26.7 | 25.4 | 25.8 | 24.2 |

With every delay doubled (400 peers, seed 21) the p99 went from 822 to 741 ms, and a search from 43 to 47 kB.
A class's p99 rests on 3 to 16 searches. One word is worse on seed 22, and the hot tag and people still miss 400 ms on two seeds of three.
The slowest searches for people are mostly in ranges where five of seven holders are silent or in doubt, which no reader can mend.

At cb574db, seeds 21 and 23 gave p99s of 390 and 372 ms, with 411 and 375 for the hot tag and 445 and 340 for people.
So short a `settle` left posts pending at the audit on seeds 22 and 23. With the usual one both kept every promise.
