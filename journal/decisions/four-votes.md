# One honest holder outweighs four votes

This replaces the counting in [signed-pages](signed-pages.md).

**Problem.** A relay picks the votes that it sends, and four proved a page. So four hostile holders and one relay hid a hot query's posts, or showed deleted ones, at any time. [Hearing more holders](hearing-holders.md) does not help a reader that hears none.

A vote cannot be made to carry its evidence past a hostile relay, which simply leaves that vote out. The reader must either demand more votes than there are liars, or ask somebody itself.

| Option | Verdict |
|---|---|
| Five votes, or a flag | Not built. With 7% of the holders not voting, three of seven are away 1% of the time (computed), and a shielded query's readers would then wait 1.25 s for a flag. |
| Votes sign their marks, and any one listing or tombstone decides | Not built. It settles a divided ballot, but not one of the four liars alone. |
| Roots attest that the others were late | Not built. A relay picks the root too. |
| **Five votes prove a page. With four, the reader asks the other holders.** | Taken. If those sleep, the crowd's requests cost them nothing. |

One of them that agrees is the fifth vote. One that lists a due result which no vote has, or marks a result, sends the reader to the shard, past the shield, where signed records decide. If all are late the page stands. If one is busy and none agrees, it is flagged.
With four liars and two hostile relays, all 500 searches of a crowd were whole and right (`FourHoldersAndARelay…`). With three silent holders they are whole too, and spare the voters.

A root now waits for six votes, so that five count with a reader that does not know one voter. A relay prefers a page of five votes to one of four that is up to two ticks newer.

## What it cost

In [the storm](hearing-holders.md#when-a-read-ends), the hot tag's searches:

| | p50 / p99, ms | Flagged |
|---|--:|--:|
| Before | 123 / 301 | 0 |
| Roots settle for four after one late round trip | 131 / 393 | 14 |
| After three | 125 / 339 | 3 |
| And one agreement is enough, with the final waits | 129 / 414 | 28 |

The first form sent pages of four votes in a flare's first two seconds, though all seven holders were awake and only slow. It also had readers wait for all three others, and flag the page if any was busy.
The rest of the cost is real: while three holders stall or lie, each search takes a round trip more. A holder that wakes from a stall then finds the crowd's requests, and is busy, which flags them.
Of the last row's flags, 24 are from one seed in which two holders stalled as the flare began. The rows differ that much by such luck.

## Twins

Votes signed half of each sum, so with 2^32 hashes [one version of a profile could stand in for another](../bugs/writes/profile-twins.md). A ballot of people now has the other halves, and each vote signs a hash of its own.

At first the vote carried the halves themselves, 400 bytes more. In the test of searches by one letter, whose holders are at the edge of their upload, up to 119 of 130 searches were then flagged: the roots had every vote and never got the records.
Three other suspects were blamed first. Switching each off in turn found it, as without the halves six runs flagged one search in all. A root has the records, so it now adds the halves itself.
That a root can stay without records for ten seconds is older than this change, and was not traced.

## Six votes

Five liars pass the rule above, so we also tried the next bound: six votes prove a page, a ballot has up to seven, and a reader of four or five asks the others. That is two constants.

| | Wrong, of 500 among five liars | Flagged in the storm, seeds 1 and 2 | The hot tag's p95, ms |
|---|--:|--:|--:|
| Five votes | 485 | 15, 46 | 256, 258 |
| Six | 21 | 24, 53 | 283, 271 |

It is no fix. The 21 are readers whose two honest holders were late, and six liars would win as five do now. The bound can only move: any number of votes that honest holders give beside sleepers, liars can give too.
It flagged a quarter more answers with no liar at work, since one query in four or five has two silent holders, and each of those then gets the whole crowd's requests as it wakes. That is our reading of the flags, which were not traced.
And it would not lower a hot page's odds much. Five hostile holders are 7e-6 of the queries at 5%, and four lying contacts, below, are up to 9e-5. So it was not taken.

## What is left

- Five hostile holders and a relay win at any time (`…FiveHoldersAndARelay…`). The share of hot queries that can be fooled falls from 2e-4 to 7e-6 at 5% hostile peers, and from 3e-2 to 5e-3 at 20% (computed).
- Under an attack by four, the whole crowd turns to three honest holders. If it is large they are busy, and the answers flagged. If it is so large that they fall silent, the liars win. That was reasoned, not run.
- A reader of a relay's page does not wait for further contacts, since a hot term's shed lookups. Four quick ones with five accomplices near the term can name false voters.
- The other holders were asked only for the home's own page, so they could not contradict votes about posts in its children. [That is fixed](../bugs/hostile-peers/four-votes-hide-a-child.md).
