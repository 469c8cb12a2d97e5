# Reads of many lanes

**Problem.** The first page of a term that has fallen silent, and any page of its older posts, needs every lane. Such reads [ran out of time](../bugs/load/first-searches-after-a-silence.md) in a large run, both at readers and in holders' votes.

## The count

One reader, 64 lanes, 160 members with the storm's links, and first contacts as in a full network. Every second query has dates, which make a request 320 bytes and not 215.

| For a page | Lookups sent | Reads sent | Upload, kB |
|---|--:|--:|--:|
| The least, with five contacts and five replicas a lane | 320 | 320 | 112 to 145 |
| Before | 520 to 680 | 750 to 850 | 314 |
| Now | 340 to 350 | 330 to 370 | 150 |

Five are needed of each, or four liars could be all that a reader hears.

**Wrong guesses.** We had blamed padding, and a lane's request is hardly padded at all. And the queue was the link's, not the budget's: a search may borrow 5 s of its budget, so nothing waited where a read could see it.
The requests took 0.2 s to leave, and a peer is late after 0.13. So most were sent again, most lookups asked two more contacts, and nearly every lane asked its standbys.

## What each change gains

Each row adds to the one above. Seeds 21 to 23 guided none of them. A lone reader's figures are the median time and the mean bytes of eight readers. The cold tree has 280 members and 15 readers, 31 s after a crowd.

| | A lone reader, ms | Its upload, kB | All peers', kB | The slowest reader of a cold tree, ms |
|---|--:|--:|--:|--:|
| Before | 741, 717, 826 | 317, 320, 310 | 730, 699, 720 | 1,157, 970, 973 |
| Resends, hedges and standbys allow for the link's queue | 670, 648, 813 | 151, 155, 160 | 411, 385, 425 | |
| All but two contacts send a hash, and none is favoured | 717, 621, 804 | 153, 158, 163 | 369, 345, 380 | |
| To ask for relays again is only a lookup | 540, 586, 726 | 151, 158, 162 | 351, 337, 373 | 1,011, 1,234, 1,025 |
| A waking root has the holders vote at once | | | | **728, 691, 680** |

**Cheaper reads did not make a cold tree quicker,** though they took a third off its bytes. Probably that is because a lost packet is now sent again later, and the slowest lane has nearly always lost one.

In the test of 90 other queries at once, these many of 15 first pages lacked a post. The seeds differ by row, and later rows have other changes to the holders too.

| Before | The queue | Hashes | No contact favoured | Relays for the turned away |
|--:|--:|--:|--:|--:|
| 15 | 14 | 13, 7, 7 | 5, 4, 8 | **0 in every run** |

Common words gain little, since few of their searches read over eight lanes. This is `tail-common --set peers=1000 --set first-rank=17 --set long-list=70000` with seeds 1 to 3, before and after the first table's changes. The second also has a change to the pace of writes.

| | p99, ms | Several words, p99 | kB a search | Flagged |
|---|--:|--:|--:|--:|
| Before | 354, 409, 316 | 483, 559, 352 | 34.5, 34.5, 33.3 | 19, 34, 7 |
| After | 338, 375, 313 | 460, 581, 326 | 33.2, 34.4, 32.3 | 14, 34, 9 |

## A reader that is turned away

In that test some members hold eleven lanes, and by our count are asked for 1.7 s of their budget. No thrift of the reader cures that. But a holder serves the reads of relays first, so the tree had a page after about 0.9 s.
The readers that failed were those whose contacts had seen no crowd.

| Option | Verdict |
|---|---|
| Ask the contacts again whenever the lanes are late | Built. 1 to 4 still failed, since those contacts never came to believe in a crowd. |
| Holders attest a crowd after eight reads, if the term has many lanes | Not built. By calculation, chance would then keep cold trees advised for queries of 4 a second. |
| Every first page of a silent term goes to relays | Not built. A lone reader would cost seven votes, and depend on five holders. |
| **Two refusals make the reader ask for relays, beside its own read** | Taken. Only the term's plain query does, so it makes one tree however many ask. |

Two things could have made a wrong answer, and `TestRelaysThatALoneReaderAsksForAddNoPostsOfTheirOwn` fails without either guard.
A read that is given up adds what relays have sent to its pool, since its answer is usually flagged. This one may end because the lanes have made a whole answer, so it has a pool of its own.
And new posts prove a page only if two contacts have seen a crowd, which advice on request does not show. So only votes count.

## What failed, and costs

- **Every hedge of a lookup waiting for the queue.** With a quarter of the members ignoring lookups, a lane's fourth contact came too late. Only the first requests put a hedge off now.
  Even so, 8 of 96 such searches were flagged against 2 before. So the second hedge of one of many lookups asks three spare contacts, which left 3. Those searches took 730 ms against 718.
- A contact whose hash differs needs a second round trip. So a lane waits twice as long for a silent one, or four quick liars would be believed sooner than before.
- A search whose advised relays are all dead ends after 1.75 s, and not 1.25.
- The link is taken to carry 5 Mbit/s. A slower one still hedges against itself, and [a thin one gets no page](reading-beside-lanes.md#not-cured-a-thin-uplink).
- Not built: one ticket for each lane in place of five reads. By calculation it halves the reader's upload again, but adds about half to all peers' bytes.
