# A cheaper search

**Problem.** The lab's ledger put a calm, cold search at 20.7 kB, against a target of 14. Reads were 16.7 kB of that, for about 2.5 kB of distinct records.
No class of search was to get slower.

    murmur-lab run calm --mode virtual --peers 200 --load 3 --for 40s --posts posts.jsonl.gz --set cold=on --set idle=0s --set warmup=15s

| kB a search | Lookups | Reads: requests | Reads: replies | Relays | All | Packets |
|---|--:|--:|--:|--:|--:|--:|
| Before (8be5621) | 3.6 | 6.7 | 10.0 | 0.4 | 20.7 | 37.4 |
| After (6453d6c) | 3.6 | 5.3 | 7.1 | 0.3 | 16.4 | 34.6 |

**The target is missed,** and by more among 600 peers, whose pages are fuller (19.7 kB then, and [less now](#the-floor-and-what-lies-above-it)). What is left is mostly hedges: a second sender of records, four contacts, and about 3.5 kB of padding.

## What was kept

These were made together, so their shares are estimates. Every three bytes off a reply also take one off its request's padding.

| Change | Off the replies | Price |
|---|--:|---|
| No parity piece when two or three replicas send the page | 1.3 kB | A lost piece costs a round trip if the other sender is silent too. |
| A page's texts under one Huffman code | 0.9 kB | One dependency, and about 20 µs a page. |
| Spare references only for posts under 10 s old, and orders as differences | 0.5 kB | A page that is ahead by several backdated posts needs a second read. |
| A standby is told the five's name, and so does not list them | 0.2 kB | None. |

The storm got no slower: smaller pages leave a link sooner, which makes up for the parity that [once seemed worth 10 ms](../decisions/hedging.md).
Only the p99 of several words rose on both seeds, by 9 ms, which is noise: on seeds 1 and 2 it moved by +1 and -1.

    murmur-lab run storm --mode virtual --peers 500 --load 2 --for 60s --seed S --posts posts.jsonl.gz --set data=60 --set warmup=20s --set settle=20s

| p50 / p99, ms | Seed 4, before | After | Seed 5, before | After |
|---|--:|--:|--:|--:|
| One word | 169 / 356 | 166 / 355 | 177 / 427 | 173 / 391 |
| Several words | 166 / 322 | 166 / 331 | 170 / 434 | 170 / 442 |
| People | 190 / 392 | 186 / 354 | 189 / 418 | 187 / 393 |
| Hot tag | 197 / 455 | 189 / 454 | 195 / 505 | 181 / 448 |
| Hot tag plus word (about 300 searches) | 172 / 323 | 169 / 323 | 170 / 341 | 166 / 355 |
| kB a search | 29.8 | 25.3 | 29.5 | 24.4 |

## What lost

Only the first was measured. The rest were worked out from a trace of every read's size, and not built.

| Option | Gain | Why not |
|---|--:|---|
| Deflate | 0.3 kB | The 2,278 bytes of text in a page become 1,259 against Huffman's 1,445. But a writer has a megabyte of tables, and making one took 1 ms. |
| Padding by the contacts' counts | 1.4 kB if always right | A contact samples at most 4,000 posts. Of 75,000, a word with a full page is missing from that one time in three, and each such guess costs a round trip. At full size the count says nothing. |
| One full answer to a lookup, and digests from the rest | 1.2 kB | The reads start on the first answer, and one contact in five is silent. With two full answers, 4% of searches would still take a third round trip. |
| A digest in place of references | 0.5 kB | A page that differs could not be told from one that knows more, so one liar or one post in flight would cost a round trip. |
| Each replica sends a third of each record, in a Reed-Solomon code | 1 kB, or 2 with a fixed table for text | Any quorum would be a whole page. But an author can sign one post five ways, so that no three shares fit, and nobody is to blame for a bad share. |
| The same with one block a page, under a cut 5 s back | 3 kB in the lab | At full size most searched words have several posts above any cut. It would have helped only small runs. |
| Twenty records and not 22 | 0.7 kB | One muted post on a page would cost two round trips. |
| One sender for readers on quick links | 0.8 kB | The tail would not notice, but one such search in eight would take a third round trip. |

## The floor, and what lies above it

Every read of a calm run on 600 peers was logged. Twenty posts pack into 3.6 kB, of which 2.3 are keys, signatures and times that do not compress.

| A full page from strangers | kB, estimated from those sizes |
|---|--:|
| Twenty records from one sender, with headers | 3.9 |
| The padding that earns them | 1.3 |
| Three more pages of references | 2.0 |
| Two lookups | 1.2 |
| **With nothing to spare** | **8.4** |
| Two more contacts | 1.2 |
| The fifth replica as a second sender, and two spare records from each | 6.2 |
| **A usual search of one word** | **15.8** |

Shorter pages take from that. Second terms, the several lists of a search for people, standbys and forwarding add to it.
Waiting for a fourth page had brought the mean to 20.3 kB. It is now **18.1**, mostly because [fewer readers forward](../decisions/read-path.md#forwarding); less padding for whole names and for references gave an estimated 0.4.

The rest of the way is [hedges that buy time](../decisions/read-path.md#each-hedge-by-itself), and no class was to get slower. Their switches are in 2fac99d.

| Give up | kB saved | Price in the storm |
|---|--:|---|
| The second sender, for round trips under 90 ms (`second`) | 1.0 to 1.9 | 4 ms at the median, and nothing clear at p99 |
| The third sender on slow links (`third`) | up to 0.9 | 10 ms at p99 |
| Forwarding (`forward`) | 2.1 | 5 to 22 ms at p99 |

Without the first two, a calm search took 15.5 kB. Without all three it would be about 14, an estimate.

Two more designs were worked out and not built. Four stripes and their XOR would suit a read that waits for four of five, but uneven stripes and their padding leave a gain of only 1 kB.
Choosing one sender by its link would cost no time, but a reader knows nothing of a stranger's link, so members' records would have to carry it.
