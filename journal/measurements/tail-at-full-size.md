# The slowest searches among 100,000 peers

**Problem.** The fourth run of 100,000 peers had a p99 of 545 ms. Of its 723,000 timed searches about 18,800 took over 400 ms:

| Searches | Over 400 ms | Of their kind | Cause |
|---|--:|--:|---|
| The hot tag with a word in under 0.5% of posts | 1,760 | 3% | Probably spellings: 16 of the run's 30 slowest were of this class and read only the tag. |
| Any with a rarest word in 0.5 to 3% | 5,700 | 5 to 12% | A crowded home, or four lanes, each asked for records by one sender |
| Several words, or the tag and one, all in over 3% | 3,200 | 5 to 37% | Lanes: a lookup of the home, one of each lane, and the reads |
| The hot tag | 4,900 | 1.7% | Its relays, which have four times their share at this size. Not changed. |
| People | 1,200 | 3.5% | The one trace read a prefix's children from busy holders. Not changed. |

## A word with several spellings

Such a word has no one shard, so the reader took any other term that was as rare in its sample. A flaring tag is in nobody's sample.
`#tag 2018` and the tag with any Arabic word thus read all 64 of the tag's lanes, and never asked the word. Hashtags no longer take part in that choice, and each spelling's race asks the tag's contacts as usual.
The price is that a rare tag with such a word is looked up once for each spelling. **Wrong guess:** an earlier trace was read as "no answer from the word's home". It had probably not been asked.

## Crowded homes and few lanes

    murmur-lab run pairs --peers 800 --for 20s --seed S --set settle=1s --set audit-posts=1 --set warmup=14s --set lead-in=0s --set pairs=30% --set load=0.02 \
        --set 'surges=common10 -12s 20s 10 100, common30 -12s 20s 40 70, common100 -12s 20s 45 20'

One word has four lanes. The other has a crowded home, which on some seeds runs short of upload and gets four too. Seed 1 ran for 25 s, with 30 searches for the first word.
These are single runs in virtual time, of 300 to 490 searches a cell, so a p99 is three or four searches. Cells are p50 / p99 in ms, and the share over 400 ms. The kB are for all searches of the run.

| Seed | Change | Four lanes | Crowded | kB |
|--:|---|--:|--:|--:|
| 1 | None | 280 / 573, 11% | 288 / 729, 20% | 55.8 |
| 1 | Two senders | 269 / 625, 9% | 264 / 651, 11% | 57.0 |
| 1 | Tickets and standbys for all, one sender | 272 / 541, 6% | 273 / 946, 15% | 77.0 |
| 1 | Both | 256 / 468, 5% | 258 / 693, 11% | 78.9 |
| 2 | None | 274 / 549, 11% | 222 / 690, 5% | 56.5 |
| 2 | **A spare second sender, and a proven page waits only for lanes that are not late** | 256 / 488, 9% | 205 / 499, 2% | 57.8 |
| 2 | That, and standbys at once | 254 / 500, 8% | 213 / 536, 4% | 58.6 |
| 2 | That, and tickets for slow readers | 258 / 437, 2% | 198 / 447, 2% | 61.9 |
| 3 | The row in bold | 262 / 482, 7% | 206 / 544, 6% | 53.1 |
| 3 | That, and tickets for slow readers | 262 / 514, 2% | 202 / 987, 7% | 59.2 |

Tickets for everybody cost a third more bytes, and got 2 to 3% of the crowded word's answers flagged. For slow readers they help at lanes and not at the home, so **only lanes have them**. That mix was not run by itself.
The shorter wait for lanes was not measured apart from the spare sender.

A contact's word on more than four lanes was ignored, since a liar could have had the reader go through 256. So the commonest words took four round trips. Lanes that the home does not list are now dropped, and any hint is followed.
This run has no such word, so the gain of one round trip is reasoned and not measured.

## Empty pages with votes

In the fifth run, with the spellings fixed, the tag with a rare word had a p99 of 384 to 466 ms, from 977 to 1,450. But 1,850 first pages of "the" and of the tag were flagged and lacked posts, in spells of some seconds.
In each trace a relay answered at once, the reader looked up the holders to count votes, and then it read the swamped home until its time ran out.

By our reading: when a root's posts come late it polls the holders. Those have reads for only the last moment of 64 lanes, and sign an empty list that reaches back a second.
That passed for proof. It replaced pages that still proved themselves, children kept the parent that sent it, and readers went on below it by themselves.
Such votes now prove nothing, so children turn to other parents and readers to other relays. Only unit tests show this. No small run has had such a spell.

## Not built

| Option | Why not |
|---|---|
| The tag's relays filter for the second word | They hold 44 posts. A word in 3% of them needs the newest 700, which is 160 kB a tick to every relay. |
| Relays for a term, and not for a query | The same: a word with lanes sends each child of each relay 10 to 56 kB a second. |
| Read the home only if the lanes' page does not prove itself | It adds a round trip for pairs that match under four posts a second, and two after a false hint. |
| Tickets to three contacts, not five | An estimated 2 kB of a search's 44, for a round trip more in about 1% of them. |

Lanes spread a term's writes, but each of four gets every read. So the largest gain left is fewer words with lanes, which depends on [what a home can bear](climbing-to-full-size.md).
