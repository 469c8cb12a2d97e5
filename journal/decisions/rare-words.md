# The slowest reads of one shard

**The problem.** A search for a rare word is one lookup and one read, and its p99 was still 350 ms among stalls and naps, against 222 in the calm. Every other search is made of such reads, so no layout could reach 300 before this did.

## The gap, by cause

In one run of `murmur-lab tail --parts rare`, 67 of 3,773 searches took over 300 ms, leaving out those that waited for suggestions. By the call or timer that ended each:

| Cause | Searches |
|---|--:|
| A timer, nearly always that of a page which rests on four holders | 32 |
| A direct request, mostly for records whose letters had not come | 16 |
| Flagged: too few holders were awake or had a lease | 12 |
| A second round of contacts, or a late letter | 7 |

The first is the price of [hearing the holders](hearing-holders.md). Four pages may all be lies and a contact may keep the other letters, so the reader waits until its own requests are late. Those left only when the letters were overdue, about 100 ms after the route.
In the second, three senders often failed together with no fault of theirs. All long letters go through one contact, so the third sender of a slow reader added little.

## A last call

The wait for the direct answers cannot be shorter without worse odds. It can begin sooner.

| The direct requests leave | Verdict |
|---|---|
| at once, for everyone | [Tried before](hearing-holders.md#the-contact-that-keeps-letters). It has five holders make every page twice, and it left out the senders, one of whom is among the three silent in seven cases of ten. |
| so that their answers come as the letters are overdue | Not built. It asks within 40 ms for nearly every reader, though the quick half have time to spare. |
| **one late round trip before 280 ms have passed since the lookup began** | Taken. A reader with a round trip under 80 ms sends nothing more than before, and one with 130 asks at once. |

An early request asks a sender too only for references. At the same moment the reader asks one holder that has answered for the records that it still lacks. That replaces the third sender, and crosses one link, not two.
The odds against liars are as they were: every holder is still asked directly, and has a late round trip to answer.

## Under strain

A strained reader gives no ticket, asked five holders, and one of them for records. So one silent sender in eight cost a third round trip. But strain means only that 12% of answers are marked, and a rare word's holders are mostly not among those.
It now asks all seven, and a second sender that sends references if it is short itself. Crowded terms had that rule already.

## Each change by itself

Single runs in virtual time, of about 3,800 searches, so a p99 is uncertain by some 20 ms. *Tail* is the mean of the slowest 2%. The default upload strains part of the readers at this load, and `--set upload=5000` none.

    murmur-lab run tail-rare --peers 500 --load 4 --for 25s --seed S --posts FILE --set suggestions=off

| | p50 / p99, ms | Tail | Over 300 ms | Flagged | kB |
|---|--:|--:|--:|--:|--:|
| No strain, seed 2: before | 148 / 303 | 308 | 1.06% | 0.21% | 47.1 |
| with the last call | 148 / 270 | 276 | 0.32% | 0.21% | 49.7 |
| Some strain, seed 1: before | 158 / 393 | 422 | 3.6% | 0.26% | 44.2 |
| with the last call | 158 / 373 | 389 | 3.0% | 0.18% | 45.8 |
| and seven holders under strain | 158 / 325 | 364 | 1.6% | 0.23% | 46.1 |

At the benchmark's own size, with suggestions, seeds 21 to 23 pooled, and one lab for both:

    murmur-lab tail --posts FILE --parts PART --seed S

| Part | Before: p50 / p99, ms | Over 300 ms | kB | With this entry and [unmarked pages](unmarked-people.md) | Over 300 ms | kB |
|---|--:|--:|--:|--:|--:|--:|
| `rare` | 148 / 343 | 2.1% | 93 | 148 / 293 | 0.85% | 97 |
| `people` | 167 / 663 | 8.9% | 91 | 162 / 446 | 4.2% | 74 |
| `rare --dying --set peers=1200`, ranges that kept three replicas | 154 / 473 | 5.0% | 87 | 154 / 469 | 2.8% | 90 |

The seeds' own p99s were 353, 338 and 335 against 301, 299 and 285 for rare words, and 721, 635 and 662 against 462, 452 and 401 for people.
After the deaths 1.6% of the answers were flagged before, and 1.8% now. Those are the p99 there, which no hedge moves.

## What was tried for the hot tag

    murmur-lab run tail-tag --peers 700 --for 18s --seed 1 --posts FILE

| | The tag from its fifth second: p99, over 300 ms | The tag and a word: p50, over 300 ms | Posts saved, p50 | kB |
|---|--:|--:|--:|--:|
| With the last call | 293, 0.89% | 212, 19% | 653 | 18.3 |
| And two probes beside a strained reader's one relay | 280, 0.78% | 217, 20% | 656 | 19.5 |
| **Seven holders under strain** | 303, 1.03% | 183, 7.3% | 650 | 18.7 |
| And tickets under strain | | 157, 4.8% | **1,136** | 20.9 |

The last two rows ran under a later lab, in which the tag's first answers are empty.

**Probes were not taken.** A reader that asks one relay for records asked two more for none, and turned to one that had answered. We expected that to end the case of two silent relays. The gain was six searches in 5,500, which is noise, for 7% more bytes.
In the traces, relays that had answered a probe were often too busy for the page.

**Tickets under strain were not taken.** We had guessed that contacts would protect themselves, since they decline when pressed. They do, but only after their answers are marked, and writers slow down on marks. So posts paid for the searches.

**The tag's tail is its first two seconds.** They have 11% of its searches here, and two thirds of those over 300 ms. Relays answer in time then, with signed pages. But the reader cannot count the votes until four contacts have named the holders,
and the contacts are busy, so it asks them one at a time. Relays that a reader draws from its own table could name the holders too. That needs a new argument against liars, and was not built.

## What is left

- **The median.** Hearing the holders still costs it 13 ms. Over half of the reads have a silent holder, and wait 80 ms for it. Ending at six pages would give back about 8 ms (estimated), and let six liars win by being quick.
- **Flags,** 0.2 to 0.5%. Those that were traced had under four holders that were awake and had a lease, or met a contact's false route. More hedges cannot help the former.
- **Suggestions** double the bytes of searches for rare words, from about 50 kB to 97, since each empty answer is followed by up to eight searches.
- **Other bytes.** A quarter of them are tickets, since six contacts each tell seven holders, and 45% are letters. Giving the ticket to four contacts would save 3 kB (estimated).
