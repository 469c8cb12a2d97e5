# Lanes that last

*Partly replaced* by [posts-of-busy-words](posts-of-busy-words.md): a lane is for 60 posts a second, and shortage adds none.

**Problem.** A hot term got 4, 16, 64 or 256 new lanes every 67 s, at positions that depended on their number. Three things followed.

- Nobody could know where a term's posts were without asking its home, and [further rounds of lookups](../measurements/causes-of-the-tail.md) were two thirds of all searches over 400 ms.
- Widths went in steps of four, so a word whose lanes ran short of upload went from four to sixteen, and its searches had three times the lookups.
- A term that fell silent left hundreds of lanes above its newest post. [Folding](../replaced/folding-lanes.md) them took 760 lines and had a bug for each of its rules. A fold was also a bare claim, so four holders could [feign one](../bugs/hostile-peers/four-liars-and-unsigned-claims.md).

**Decision.** A term's layout is one number for each epoch of 18 minutes. A lane's position does not depend on that number, so a guess at it reads true lanes. Nothing is ever closed or folded.

## Options

The first four were weighed in a model of 400,000 peers, and were not built. It gives the p99 of searches for several words.

| Option | Verdict |
|---|---|
| Only lanes that last; only widths from one up | 472 and 490 ms against 608. Together with a map of widths, 383. |
| Lanes of 120 posts a second | No quicker, and 29 members pass their upload budget, not 2. |
| Lanes in the contacts' own tables | As quick as a map, but the fullest store is 32 times the mean. |
| Every term rolls forward by epochs, so that no home drains | No quicker. Over half of all searches for words would need a fresh map. |
| Children of old dates at fixed depths, with no hand-overs | A reader of a rare word would have to read a child to learn that there is none. So the home's word is still needed, and [the children settle](../bugs/hostile-peers/four-liars-and-unsigned-claims.md) what its holders dispute. |
| Lanes that take turns by date, as before | A page of old posts would lie in one or two lanes. But what a lane holds would then depend on the width, so each width would be a rival to read, with the waves that guess at it. |
| A width that begins within its epoch | Spares the home the drain of that epoch's earlier posts. But a width would no longer be one number. |
| No outlines | `#quake tram` would read all of `tram`, or 4,000 such searches a second would ask the tag's home. They stay, and take five holders. |
| **A jump hash of the date, and widths from a ladder of twelve** | Taken. A delete goes to one lane for each width at most, and replicas with close counts propose the same. |

## Upload

**Wrong guess: width should never follow upload.** Every lane gets every read, so more lanes do not help readers. But reads leave a lane less for its posts, and a lane that turns posts away gets their retries too.
With a lane for each 60 posts a second and no other rule, two busy terms collapsed. The old widths had been kinder than their 60: they came in steps of four, so most lanes took 15 to 40.

`murmur-lab tail --parts common --set peers=1000 --set first-rank=17 --set long-list=70000 --seed 1`, one run each, with no map of widths:

| Lanes | Posts not saved, of 5,200 | Saved, p95, ms | Searches, p50 / p99, ms | kB |
|---|--:|--:|--:|--:|
| Every 67 s, in turns | 3 | 1,108 | 143 / 573 | 78 |
| Lasting, of 60 a second | 1,025 | never | 147 / 737 | 73 |
| The same, and of 30 once they are short | 17 | 1,629 | 145 / 682 | 79 |
| **Of 40, and of 20 once they are short** | 1 | 1,403 | 146 / 649 | 80 |

So shortage may double a width, and no more. **By itself the layout makes no search quicker:** 71% took one round in every row, and each p99 is a handful of searches. It is what lets a reader guess at lanes.

One more run had [the map](map-of-heavy-terms.md), and every other change to searches since the first row, so it shows no one change's gain. All searches took 148 / 623 ms and 107 kB, and 13 posts were not saved.
Several words took 190 / 629 ms against 272 / 941, and the tag and a word 357 / 744 against 310 / 683. **Only 75% of searches took one round,** and 17% of those for several words. The cause was not traced.
The benchmark's lanes are seconds old, so its pairs need the home's older posts too. And a contact starts no read at a crowded home.
Posts still fare worse than with the old lanes: their p99 was 4.1 s against 1.8. No run had the commonest words or the hot tag at their true load.

Pairs were also run on 600 peers with full tables, where three words take 230, 150 and 56 posts a second. Each row is one run with seed 1, and the second again has all other changes.

| | With the 30th word, ms | Not whole | With the 100th, ms | Saved, p95, ms | All searches' bytes, kB each |
|---|--:|--:|--:|--:|--:|
| Every 67 s, in turns | 256 / 419 | 0% | 272 / 455 | 1,045 | 73 |
| Lasting, with the map | 199 / **612** | **2.1%** | 190 / **681** | 1,240 | **140** |

So the median gains a round trip, **but the tail and the bytes are worse.** The old layout's seed 2 had p99s of 439 and 641. Our guess is that lanes now get seven holders' pages by letter, two of them in full, and so run short of upload. [The cause](reading-beside-lanes.md) was reads that nobody needed.

## What failed

- **A crowd at a silent term.** With 32 lanes and 100 readers within 0.1 s, two thirds were flagged. They had all passed the home before any relay was known, and swamped the lanes that the holders needed for their votes.
  A reader now asks for its first page once more before it reads over eight lanes. None is then flagged (`TestTheCommonestWordFallsSilent…`, which now has 48). A lone reader pays one round trip.
- Roots then spent their whole 1.75 s in older lanes before they asked for votes. A root now reads its sample and no more.
- **Wrong guess:** that a longer range changes nothing else. A lost home names a gap that reaches 100 s ahead, because lanes used to end by then. Writers would have filled the lanes of a lost hand-over for 18 minutes, and full pages would have lacked those posts with no flag.
  A contact now names lanes only for a minute after their last notice, and a lane's own check of them reaches 30 s ahead.
  The same guess kept a dispute over lanes open until their range ended, so a word was flagged for ten minutes after a side with too few of its holders came back. The dispute now ends once those two times have run out.
- Lanes were first counted by their posts' dates, as before. With two replicas dead and writers a second behind, 100 posts a second looked like 50, and the worse it went the cooler the term looked. The old rule for lanes that are short of upload had hidden that. A lane now counts arrivals, with those that it turns away.
- Any lane can hold any post of its epoch. So a page that implied its marks put all other lanes' posts in doubt, and other lanes' matches made a lane's page look full. The reader now goes by the widths that it knows, and by what the lane's own holders list.

## Cost

- A page of 20 older posts from 64 lanes fetches 256 records, where turns fetched under 150. A hot tag's third page is thus a read of every lane, and a large crowd that paged on would swamp them.
- **A thin uplink cannot pay for that.** An independent, model-run test measured 73 kB of requests for a page from 32 lanes, where turns took 10 kB. At 250 kbit/s no page came in time, and none counts before all lanes have answered.
  A patient search now looks again with more time, eight lanes at once, and gets through 64. Any other stays flagged (`TestKnownBugAThinLinkGetsNoPageFromManyLanes`). Pacing alone cannot help, since the bytes take 2.3 s.
  [More cures](reading-beside-lanes.md#not-cured-a-thin-uplink) have been weighed since. We had weighed turns by their code, and not by this. The cure to try is to pick the lane by a slice of the date, still at the same positions: a reader that knows the widths could then begin with the few lanes just below its cursor.
  Counts of one lane would be noisier, and a silent term's first page would still need every lane, or a relay.
- A first page from a sample shows only some of the last 5 s of posts.
- Words with 25 to 40 posts a second now have a lane. Without a guess at the width that is a second round.
- A term that cools keeps its lanes until the epoch ends.

## Orphans

A child's holders check that its home still leads there, and otherwise write its records anew (`TestPostsAreFoundAgainIfNoHolderHasTheirHandover`).
The home could instead adopt the hand-over, or copy the child, on their word. Both are far cheaper for a large term. But anybody can try ranges until one's child lies among accomplices, who could then fill any term with posts that were never admitted, or be given its true ones.
