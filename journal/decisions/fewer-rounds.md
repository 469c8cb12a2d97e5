# Fewer rounds for a search of several terms

**Problem.** Seven in ten of the searches over 400 ms needed a further round. We expected the cause in `common`, where a hot tag's partner starts its lanes late. Weighed to full size, the part `words` had over twice as many slow searches, and their largest cause was one that nobody had named: older children.

## How it was measured

A temporary log had every read of every search: its kind, when it began, had its routes, had a quorum and ended, and who answered.

    W: murmur-lab run tail-words --seed S
    C: murmur-lab run tail-common --seed S --set peers=1000 --set first-rank=17 --set long-list=70000
    D: murmur-lab run tail-words --seed S --set peers=600 --set first-rank=257 --set last-rank=2048

Seeds 1 and 2 guided the changes. The tables have seeds 11 to 13, with 2348b983 before and ed371e72 after.

## The least rounds

A round is a lookup and a read. It takes about 150 ms, and more when it ends with the slowest of several shards.

| Search | Least | It took | Because |
|---|--:|---|---|
| Lanes that the map has | 1 | 1, and a wait | Each lane heard all its holders, though the page proved itself. |
| A new tag and a word with lanes | 1 | 1.5 to 2.5 | The lanes' lookups waited for the contacts' word on the tag, or for the home if one contact advised relays. |
| A new tag and a word with children | 1 | 1 to 4 | [One keeper spoilt the tag's outline](../bugs/hostile-peers/one-keeper-gives-a-new-tag-a-past.md). |
| Few matches, so the home and its children | 2 | 3 | Children began when the home's read had ended, and were asked of five holders. One of seven children then nearly always needed its standbys. |
| Any, beside a liar who lists a deleted post | 1 | 2 | The liar was asked for the post, and then the others for its tombstone. |
| Lanes of an epoch with several widths | 1 | 1.5 | After 16 tombstones, a lane implied a mark on each post that another width had sent elsewhere. |

## What was changed

| Change | Why so |
|---|---|
| A read shows its scan its first three sure pages (`preview.go`). The scan begins on what they hand over, or ends if the page proves itself. | The read goes on as before, so no due post rests on fewer holders. One page would be sooner, and let one liar choose the reads. |
| Beside a hashtag, a word's lanes are looked up at once, and read only if the tag has flared. | Reading them at once would save an estimated 25 ms more, and be paid by the busiest holders for every cold tag. They now pay nothing for those, where they got 35 reads in a test. |
| Two contacts that advise no relays outweigh one that does, for lanes as for the home. | A pair near 12 searches a second divides them. |
| Up to 16 children are asked of all seven holders, with tickets. | In the slow searches, the standbys of most were asked anyway, a late round trip on. |
| A listed word gives way to the next only when it is swamped. | It did from 12 lookups a second, to lists several times as long, whose own crowd one contact had missed. |
| A reference is passed over if five sure pages mark it and do not list it. A mark now takes bytes that a reference has. | One of five is honest. A tombstone can be made to share a mark, but an honest holder then lists the post too. Like the rule for hand-overs, this rests on a sure holder's having every due post. |
| A lane lists 64 marks. | That is 192 bytes more at worst. |
| [A term that lost the race flags nothing.](../bugs/searches/outrun-term-flags-the-answer.md) | |

## What they gain

Waits are in ms, and weighted. Each cell has before and after.

| | p90 | p99 | Over 400 ms, % | Flagged, % | kB |
|---|--:|--:|--:|--:|--:|
| W, seed 11 | 290, 258 | 558, 486 | 4.1, 2.1 | 0.31, 0.08 | 86, 89 |
| W, seed 12 | 267, 246 | 594, 493 | 2.7, 1.6 | 0.28, 0.11 | 81, 83 |
| W, seed 13 | 294, 272 | 595, 448 | 4.1, 2.4 | 0.28, 0.15 | 88, 87 |
| W pooled: several words | 338, 287 | 647, 526 | 6.2, 3.2 | 0.50, 0.15 | 92, 92 |
| W pooled: the tag and a word | 339, 300 | 684, 595 | 5.9, 2.9 | 0.71, 0.59 | 93, 93 |
| C, seed 11 | 223, 203 | 412, 334 | 1.0, 0.6 | 0, 0 | 72, 76 |
| C, seed 12 | 220, 210 | 390, 386 | **0.9, 1.0** | 0.06, 0 | 72, 69 |
| C, seed 13 | 215, 198 | 348, 322 | 0.6, 0.3 | 0.09, 0.09 | 68, 69 |
| C pooled: the tag and a word | 389, 301 | **585, 657** | 8.7, 2.5 | 0.26, 0 | 144, 142 |
| C pooled: several words | 231, 210 | 339, 302 | **0.3, 0.7** | 0.13, 0.13 | 160, 166 |
| C pooled: one word | 175, 177 | **264, 298** | **0.2, 0.4** | 0, 0 | 34, 33 |

The bold figures got worse, and each rests on a dozen searches or fewer. The slow single words that we read met silent or busy relays, and we did not show that to be chance. Posts did not change in W. In C, 1, 206 and 0 were unsaved at the end before, and 1, 20 and 90 after.

**The changes were not run apart.** The log divides the same runs by the reads that a search made, and each kind is mostly one or two changes' own:

| Searches, three seeds | Change | Number | Median, ms | Over 400 ms, % of the part |
|---|---|--:|--:|--:|
| W, several words, with children | previews, and all seven | 108, 103 | 401, 306 | 1.38, 0.66 |
| W, several words, with proofs | the two rules for marks | 119, 56 | 387, 352 | 0.64, 0.19 |
| W, several words, reading two terms | the listed word stays, and fewer hedges | 128, 87 | 243, 229 | 0.38, 0.17 |
| W, the tag and a word, with children | outlines, and the first row's | 50, 36 | 426, 352 | 0.27, 0.08 |
| C, the tag and a word, with late lanes | lookups ahead, and previews | 399, 429 | 244, 201 | 0.50, 0.06 |
| C, several words, in one wave of lanes | previews | 378, 383 | 167, 160 | 0, 0.03 |

## What failed

- **Sizing a wave of children better** (ded0d219, removed). One liar's empty page has the first child read alone, since the reader goes by the least count of records. Matches that are all in the home cause up to four waves. The median count, and the children's own rate of matches, cured both in tests.
  In D, 2.9, 2.3 and 2.0% of searches took over 400 ms without, and 2.1, 2.0 and 2.8% with, for 4% more bytes.
- **Drawing the sample of lanes from the map's width first** (not committed). A contact's greater width has it drawn anew, among lanes that may be empty, invented or not yet looked up.
  In C, while shortage still doubled widths, the tag and a word had a median of 196 ms without and 197 with. 0.9, 3.5 and 0% of them took over 400 ms without, and 0.9, 1.0 and 1.0% with.
- **Previews in a scan with a ration.** A search by authors counts its reads of a word, and gave the word up before its home had answered.

## Not built

- **No wide rival for an unlisted word.** In two runs of C, 25 of 4,154 such searches began on a word with lanes, and 6 of those took over 400 ms. Lists are short there, so it cannot say what that costs at full size. [Three such rules](wide-rivals.md) have failed before.
- **Ignoring a mark that five pages contradict.** It would spare the proofs for false marks. But one honest holder could then no longer stop a deleted post.
- **A second lookup for more outlines.** One lying contact could stand behind two of them.

## What stands in the way

- **Children take a second round,** since only the home knows them. Such searches are 2.6% of W, have a median of 306 ms, and are a third of its slow ones. The home's holders would have to pass the ticket on.
- **A wave ends with its slowest shard.** Of seven children, one often has just four holders awake, and [the reader then waits](hearing-holders.md) a late round trip for the rest.
- **Proofs** are 0.3 of W's 2.0%. They remain if the liar is a sender of records, if under five honest pages come, or if the home's pages are unmarked.
- **A width that the map lacks** costs the lanes a round trip.
