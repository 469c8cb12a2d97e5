# Searches for people threw their letters away

**How we knew.** Their median had gone from 162 to 204 ms. In the calls of slow searches, no first page was ever awaited by letter, yet the ledger had 49 kB of letters a search.

**Cause.** One statement both set the scan's `relays` and made its lookup, and Go evaluates the right side first. So the ticket asked for a page without extra references, the read for one with them, and the reader took the letters for another read's.
Nothing failed, since the direct requests still worked. `TestASearchForPeopleTakesOneRoundTripOfASlowLink` takes 743 ms without the fix.

A log of each reply's size against what its request had earned showed a second cause. A larger reply needs a further round trip:

| Reply | Earned, bytes | Size | Too large |
|---|--:|--:|--:|
| The profiles of one username, or of several words | 2,200 | up to 3,500 | 15%, 23% |
| 32 references | 856 | up to 883 | 11% |
| A short prefix's references and hand-overs | 856 | up to 1,545 | 7% |

Requests now earn those sizes, which takes about 1 kB more for each direct request for records. The same log for posts showed no such delay, and no ticket that differed from its read.

    murmur-lab run tail-people --for 12s --seed S --posts FILE

| Seeds 1 and 2, in virtual time | p50 / p99, ms | Over 400 ms | Of those on a slow link | Flagged | kB |
|---|--:|--:|--:|--:|--:|
| Before | 205 / 502, 201 / 552 | 3.8%, 3.7% | 1.5%, 1.7% | 0.8%, 0.2% | 88, 92 |
| With both fixes, which were not run apart | 164 / 475, 161 / 444 | 1.8%, 1.3% | 0.3%, 0.2% | 0.6%, 0.1% | 75, 75 |

## What is left

- **People.** Half of the searches over 400 ms need a second round, as several words do when the list of a common name has split. Most of the rest met silent holders or contacts.
- **Namesakes.** Since those runs, an identity's first search among namesakes waits for [its list of follows](../decisions/follows.md). No contact started that read, so it took 710 ms in the test where the names take 442. Now only the lists of a circle are read thriftily, and the test passes again. The run of 400,000 still had the slow read.
- **Rare words** took 146 / 346 ms in one seed and 145 / 281 in another. In the first, nearly all slow or flagged searches met one of a few ranges with two to four hostile or stalled holders. The reader then looks into children that those have invented, or lacks a fourth honest page.
- **Flags** that were traced had three holders away and a fourth that lied, or too few contacts awake. No hedge mends those, and we did not weaken the rule.
