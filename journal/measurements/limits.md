# Where the network breaks

These runs push load, data and odd traffic until something gives way. All are in virtual time, with the storm's faults and real posts, on the peer of abcd329a or f707a4d8. Each is one seed unless stated.
**No answer lacked a post without a flag, and no audit found a saved post lost.** The storms on 2,000 peers from 10x up, and the long lists, had no audit.

| Traffic (peers) | Holds at | Breaks at | The links allow | What gives way |
|---|---|---|---|---|
| The storm (2,000; three seeds) | 3x, but for flags | 5x: p99 504 ms. 10x: 4.2% flagged, and posts pile up. | 10x to 15x | The members before the tag's home, and the commonest words' sets |
| Different queries for one word (400) | 30 a second | 100: 21 to 31 whole a second. 300: **2 to 4** | 95 a second | Its seven holders, who each refuse other readers |
| One long list (1,000) | 300,000 postings, p99 984 ms | Not whole: 12% at a million, 29% at two, 36% at three | 6 to 12 million | The reader's time |
| Pairs of common words (1,000) | | 6.3% not whole with the 30th word | not counted | A spell of 2 s, in which pages ended one result short. Not traced. |
| Authors and no word (400) | 30 authors, p50 384 ms | 100: 9 of 54 lack a post. 300: **51 of 52** | 550 authors | The reader's upload, and so its next searches |
| 400 searches a second over several tags (400) | 3 tags, p99 424 ms | 8: 0.9 to 6% flagged, in four seeds. 24: 8.8% | 870 a second | Relays refuse. A search costs 33 kB with 24 tags, and 20 with one. |
| The event doubles at 10x (200) | | Posts' p95 21 s, and 1% flagged | 10x to 15x | Writers yield. The busiest peer stays at 948 kbit/s. |
| A tag that is only written (400) | 200 posts a second | 600: p95 11 to 25 s, and its readers are flagged for 10 s more, or longer | 640 a second | All members' upload |
| Only four words, and no posts (200) | 20x, p99 416 ms | 30x: 2.2% flagged. 40x: 7.9% | 42x | All members' upload |
| Only `OR` (200) | 5x, p99 502 ms | 10x: 12% flagged | 11x | All members' upload |
| One name of two words (400) | 300 a second | 1,000: up to 71% flagged | 620 a second | Three lists, each with lookups and relays |
| One author's posts (400) | 1,000 a second | not reached | 1,500 a second | |
| 300 authors with a word, in half the searches at 3x (400) | | p99 722 ms, 0.9% flagged | not counted | Not traced |

So even traffic gets near the links' limit. The hard cases are those that **one set or one reader** must bear alone.

## How the limits are counted

Two peers in five are members and awake, and each may send 100 kB/s. Less upkeep and repair, that is 37 kB/s for each peer of the network. Members send all replies and half of the requests, and each run's ledger gives those.
At 1x they come to 3.5 kB/s with hedges and 2.4 without, so the storm's limit is 10x to 15x. With the rooflines' 8.4 kB a search and 54 a post it would be 28x. The count is a little kind: at 10x it gives a member 530 kbit/s, and they sent 620.

A set can send 630 kB/s, and an answer takes one page of 5.3 kB and three of 0.4. A reader can send about 750 kB before its deadline. Four lookups and four reads cost it 2.1 kB for a shard of a long list, or 1.4 kB for an author.

## More load

| 2,000 peers, three seeds | p99, ms | Flagged, % | Saved, p95, s | Whole answers a second |
|---|--:|--:|--:|--:|
| 1x | 338, 326, 337 | 0.16, 0.55, 0.33 | 1.6, 2.8, 3.3 | 150 |
| 3x | 367, 409, 353 | 0.23, 0.63, 0.43 | 3.4, 3.4, 3.7 | 455 |
| 5x | 496, 504, 516 | 0.63, 0.70, 0.78 | 3.8, 3.8, 5.0 | 765 |
| 10x, stopped before the audit | ∞ | 4.0, 4.2, 4.5 | | 1,470 |
| 20x, for 12 s | ∞ | 42, 41, 57 | 1% saved | 1,900, 1,870, 1,370, from the sixth second |
| 30x, stopped after 6 to 8 s | ∞ | 77, 77, 78 | none saved | 1,490, 1,540, 1,190 in the sixth, and rising |

**The capacity is between 3x and 5x if flags are set aside, against a target of 10x.** By the whole definition there is none, since 1x flags 0.35% and 0.3% is allowed. At 10x, about three times the capacity, 96% of answers are whole.
The fifth release, in turn on the same seeds, had a p99 of 541, 551 and 485 ms at 5x, but flagged only 2.9, 3.0 and 2.1% at 10x. Its searches cost 20 kB there, and today's 24.

    murmur-lab run storm --mode virtual --peers 2000 --load L --seed 51101 --for 30s --posts FILE --set data=20 --set warmup=20s \
        --set lead-in=8s --set settle=30s --set suggestions=off --set own-devices=off --set key-time=0s

The last two rows have seeds from 51201, `data=2`, `lead-in=4s` and `event-from=1s`, and the storm's own devices and key time. They show an onset, and no steady state.

**What gives way,** in one more run at 10x:

- The 190 members before the tag's home are its contacts and relays, and send 740 to 830 kbit/s. The other 590 send 550 to 600. A quarter to a half of the posts that come 2 to 5 s into the event are still pending at its end, and four fifths of the last. Most wait for their writer's pace or for contacts.
- Of searches for several words that are each in over 3% of posts, such as `to my`, 27% are flagged. With a rare word it is 3.5%. The likely cause is the one [below](#a-sets-readers-tried-and-removed), and curing that did not help the storm.

**A small network hides this.** At 10x, 400 peers flag 0.8 to 2.5%. At 30x they flag 60% at first, and 5% once the event has made 40% of the searches cheap. Posts then take 49 s at the median.
A minute after that load, 288 writes were still in outboxes, from 6,848 posts. The audit passed.

## More data

The eight slowest searches each made 1,300 to 2,600 calls, and at most ten of those were refused. Half had mostly begun within 0.5 s, and the rest came in waves until the deadline. Some also read the other word's list.
That is 300 to 650 kB from the reader, where a list of three million needs 200 to 400. Whether a wave waits for its slowest shard or for the reader's upload is not traced.
This was `tail-deep --for 20s` with rungs of two and three million added to `workload.Samples`, and those under 300,000 left out. It takes 10 GB.

## A set's readers: tried, and removed

[A later design](../decisions/swamped-sets.md) was kept.

Relays cannot merge `love -x1`, `love -x2` and so on, so every such search reaches the seven holders. The lab got a surge whose searches are `distinctQuery("love", "")`, at 30, 100, 300 and 1,000 a second on 400 peers at 0.2x.
The set is whole again in the second after the load ends. Meanwhile it sends all that it may, and serves almost nobody:

1. An answer takes four pages, and each holder refuses a different random part of the crowd. Writes have [ranks](../decisions/overload.md) against that.
2. References do not count as part of the crowd, and small answers go first. So they leave no credit for records.
3. Refusals spend the reserve too. With the first two cured, they took 30 to 39 kB/s of each holder, beside 14 to 38 for records. Readers also ask again, so 300 searches are 630 requests.

2517df62 ranks readers alike at all holders, counts references in the crowd, and keeps refusals out of the reserve. By itself the ranking took whole answers at 300 a second from 10 to 14, the refusals' change to 11, and both to 23. Six of each are other searches. The root of the rank gained nothing more.

| Three new seeds, in turn | f707a4d8 | 2517df62 |
|---|--:|--:|
| One word at 100 a second, whole a second | 29, 37, 27 | 40, 39, 35 |
| At 300 | 9, 8, 9 | **21, 30, 26** |
| At 1,000 | 7, 8, 5 | 11, 10, 7 |
| Eight tags, flagged of 9,100 | 311, 550, 83 | 234, 510, 61 |
| The storm on 1,000 peers at 5x, flagged of 9,150 | 34, 60, 77 | 33, 59, 51 |
| On 400 at 10x, flagged of 9,200 | 70, 195, 232 | **109**, 162, **274** |
| On 2,000 at 20x, whole a second in the last 3 s | 1,920, 1,900, 1,300 | 1,940, **1,470, 1,060** |

It was removed for the last row: in two seeds the whole answers rose as before, and then fell by a fifth or more within 2 s. The cause is not traced. One guess is that tokens and word of progress share the refusals' part, and starve with them.
The old peer already keeps 70 to 100% of its best at three times a set's capacity, so most of the gain lay beyond that. A next try should part refusals from the other signals, and stop readers from asking again.

**Wrong guess:** that ranks alone would do, as they did for writes. An acknowledgement is small, but a page is a fifth of its share's burst, so the rank that passes swings with each page.

## Not measured

- Reads of one profile. They use no relays, so they probably break like different queries for one word, but the lab does not time them.
- Recovery on 2,000 peers from 10x up, and anything that is short of processor time.
