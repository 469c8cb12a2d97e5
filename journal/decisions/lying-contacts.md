Partly replaced by [bug-two-lying-contacts](../bugs/hostile-peers/two-lying-contacts.md) and [signed-pages](signed-pages.md): two contacts' word for a replica, and checks of disputed relays.

# Two lying contacts, and three hostile replicas

## Two contacts

**Problem.** Two contacts' word makes a replica, so two liars could name accomplices from anywhere on the ring. In the storm
that is rare, since one peer in 120 lies about routes. If all of the 5% did, it would be one lookup in 400 of those that ask two.
Tests with two liars on quick links found these ways, each of which gave a whole answer without the saved posts.

| Way | Closed by |
|---|---|
| The liars and their accomplices finished both round trips before an honest contact had finished one. | No page counts until a third contact has answered or is late. |
| They listed three accomplices before most of the true holders, so that too few were skipped to raise a doubt. | One skipped peer is reason to wait. |
| They called a cold query hot, and named accomplices as its relays. | Disputed relays need two other pages. |
| A write asked only two contacts, and was saved on accomplices. | A third is asked if the five replicas span more than 9 mean gaps. |
| A query's second term asked only two, whose outline said that the term had no past. | A third is asked, and must agree. |
| One contact hinted at a range of any depth: 64 draws for a shard with three hostile replicas. | Hints name only lanes. |

| Option | Verdict |
|---|---|
| Three contacts' word for every replica | With one contact in five silent, 18% of searches would wait for a hedge (computed). Not built. |
| Three contacts for every write | Half as many lookups again, when upload is shortest. The rule of 9 gaps adds a third to 5.5% of them, and leaves 5% of peers with accomplices enough at 1.1% of positions, where it was 26% (computed). |
| Leave disputed relays out | Honest contacts disagree about a lukewarm query. In `TestADozenBusyReaders…` 30 to 50 of 333 searches were flagged, against none. |
| **Check them against two other pages of references** | Kept. None to 2 were flagged. |

The waits are nearly free, because a read takes a second round trip in which the third contact answers.

A test of every pair of behaviours then found a slow path. After a false hint, a lane waited for all five of the home's pages, so one silent
replica held the write for 2.5 s. Three pages without the lanes now end it.

One contact that invented lanes for an author's own shard could cost a post two wasted rounds, which left it `pending` in 6 of 430 runs with such a liar and a hostile replica.
That shard is written no faster than the rate, so writers now take no hints for it: 0 of 384. A term's shard still takes them, and can still lose those rounds.

## Three replicas

**Problem.** Among 1,000 storing peers of which 5% are hostile, about one set has three. Its pages were a quorum whenever they came first.

Waiting for a fourth page in every search is the only rule that colluders cannot dodge. It would add an estimated 12 ms to
a median that is 190 ms among 20,000 peers, against a target of 200. So a reader waits only if one of the three lists nothing, or less than another.
With each of the 56 triples of the lab's behaviours in one set, and 8 searches each, that took silent gaps from 10 to none.

It did not lower them in the storm. These are single runs in virtual time, of about 11,600 timed searches:

    murmur-lab run storm --mode virtual --peers 2000 --for 75s --seed S --posts posts.jsonl.gz --set data=30

| Seeds 51, 52 | Silent gaps | Never saved | `partial` | Search p50, ms | Search p99, ms |
|---|--:|--:|--:|--:|--:|
| Before (ee5700b) | 0, 4 | 1, 21 | 321, 174 | 163, 162 | 429, 398 |
| With the wait (as 217e3d8) | 1, 6 | 0, 1 | 123, 93 | 163, 163 | 406, 399 |
| And no accomplice as the fourth | 1, 6 | 0, 1 | 122, 97 | 163, 162 | 420, 377 |

The writes and the flags were mended by [caught liars counting as witnesses](../../docs/design/replication.md#liars-as-witnesses), which came at the same time.
Before that, a forger, a liar about sets and an endless copier in one set left the honest two without a lease.

The wrong guess was that an honest page is all that is missing. Seed 52's gaps are in one set with four hostile holders of seven, where one honest
replica is asleep. In some the other was not heard in time. In others it answered and the post was still lacking, which fits three inventors
making it hand the shard over and then denying the hand-over to readers. Honest replicas could refuse an impossible hand-over even from three
fellows, but that rule needs the model first, and was not built.

## Taking each defence out

We took 86 checks out one at a time and ran the tests. Without 17 of them nothing failed. Most were behind a second defence that
the lab's behaviours never get past: its withholders send empty pages, for instance, which now draw a wait for another reason. No test
had sent a forgery by a move, a move from a stranger, a forged resignation or an over-age page. Each now has a test that fails without its check.
