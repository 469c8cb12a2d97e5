# Larger shards and fewer lanes

**Problem.** Among 150 million posts, an estimated fifth of searches for several words read past their rarest word's home. A child held about 1,400 posts and cost
twelve calls, and one bad set flagged the answer. Every word with over 40 posts a second had lanes, an estimated 1,800 in all, and a reader visits each.

All figures are single runs in virtual time, which leaves computing out. Waits are p50 / p99 in ms.

## Shards of 65,536 posts

`run ladder --peers 400 --for 30s --seed 1 --set ladder=300000`, about 30 searches a row, with only this changed:

| List | 4,096 | 65,536 |
|--:|--:|--:|
| 3,000 | 159 / 276 | 159 / 275 |
| 10,000 | 369 / 986 | 177 / 333 |
| 30,000 | 393 / 645 | 154 / 258 |
| 100,000 | 513 / 886 | 386 / 687 |
| 300,000 | 1,750, 57% not whole | 405 / 715 |
| Fullest store against the mean | 1.88 | 1.96 |

Repair does not suffer. On 50 peers with four lists of 65,000 and eight departures, five copies were back in 21.8 s against 26.8, for 0.97 against 0.90 times the bytes lost.
The fullest store was 3.1 against 2.0 times the mean of 22 MB.

Profiles stay at 4,096, since a search for people ranks a whole shard. Three things had assumed a small one:

- Every 64th write listed the shard to see whether it was full. Its summary now gives the count.
- The drain held all that it moved in memory, and rested 10 s after each pass. It now takes slices of 2,048, and drops them in the background.
- The reader took a child for 1,400 posts. It now judges by the shards that it has read, since those of earlier releases stay small.

A fourth showed only in a hand-over schedule at the real size. A standby had copied a range of 17,000 while it was being drained. The replicas remembered only the last 8,192 that they had
dropped, fetched the rest back, and lost their leases meanwhile. Copies move ten times as fast as a drain, so the posts then went round the holders for over a minute.
Remembering a whole range would take 4 MB, for the hour that a stand-in keeps its copy. Instead a replica with a whole lease copies nothing of a handed-over range by comparison.

Tests would take sixteen times as long to fill a shard, so a network's rules can keep the old sizes. No command sets that.

## Lanes of 120 posts a second

`run pairs --peers 1000 --for 14s --seed 1`, with 10, 40 and 18 searches a second for words of 380, 150 and 56 posts:

| Home; lane, a second | Pair, 30th word | Pair, 100th word | Not whole | Saved, p95 |
|---|--:|--:|--:|--:|
| 40; 30 | 530 / 1,373 | 304 / 785 | 0.5%, 2% | 1.4 s |
| 70; 120, and 500 posts beyond that before any lanes | 307 / 908 | 383 / 812 | 0.5%, 53% | 19 s |
| The same with 2, 4, 8… lanes of 95 | 372 / 1,074 | 623 / 1,720 | 0%, 75% | 15 s |
| **70; 120, and only 30 beyond half of that once upload is short** | 301 / 630 | 318 / 805 | 0%, 11% | 3.3 s |

The last row also has later changes to the rest of the peer. Seed 2 was then run with nothing else changed:

| Seed 2 | Pair, 30th word | Pair, 100th word | Not whole | Saved, p95 |
|---|--:|--:|--:|--:|
| Before | 540 / 1,751 | 303 / infinite | 2.9%, 1.8% | 1.25 s |
| After | 261 / 567 | 301 / 1,213 | 0%, 0.9% | 1.03 s |

On both seeds the 100th word's home ran short of upload and got four lanes, so its pairs gained nothing. A full-size network will thus have more than the 280 lanes that we aimed at, by our estimate some 700.

**Wrong guess: a home can always take a surge of 500.** We wanted no burst of that size to get lanes. But the 100th word's home had two faulty replicas and 18 searches a second.
The other three ran short of upload and ignored posts, so they never counted a surge, and saved nothing for half a minute. A flare lost 30% of its first three seconds' posts to retries in the same way.
So the allowance holds only while there is upload to spare. Even so, it made 8 to 11% of the posts in a flare's first two seconds take over a second, in four runs of four.
It is now 100, with which four runs of four stayed under 5%. The other figures here were taken with 500.

**The price.** A weak set now holds up a quarter of a word's posts, not a sixteenth. One did so for nine seconds in the last row. A word of 380 posts a second alone was saved
as fast on four lanes as on sixteen (p95 1.09 against 1.14 s), and found sooner (p50 178 against 259). A flare of 1,500 on 700 peers fared alike: 13 against 11 of 4,660 searches flagged, and a p95 of 4.9 against 4.7 s.

**Turns stay at 33 ms.** Four times the rate already puts four times the posts in a turn. A reader takes four lanes at once whatever their turns, and a longer turn would need a second form of lane in stores and on the wire. It was not measured again.

## Silent lanes and bursts

- A burst of 60 posts got four lanes and now gets none. One of 400 got sixteen, and now four.
- The next range was handed over 24 s ahead, and always if the lanes were new. It now takes a count in the last 12 s, or 3 s for new lanes.
- Readers visited the next range from 5 s before it began. It can hold no due post, so only relays do.

Lanes that exist still cost a read each. Folding them back into the home takes three sealed facts: the home stops redirecting, each lane stops accepting, and the home has copied all.
A deadline in place of the second would lose the post of a paused writer. We estimated 280 lines and a model, for words that fall from over 70 posts a second to under 20 posts in all, and did not build it.

## Lanes of 60

The rates above were chosen on 1,000 peers. On 100,000 they swamped homes and lanes, so [they are now 40 and 60](../measurements/climbing-to-full-size.md#100000-peers-with-half-those-rates).
