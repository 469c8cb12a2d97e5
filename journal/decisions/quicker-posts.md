# Quicker and cheaper posts

## The problem

In the storm a post took 579 ms and 144 kB, against a roofline of 290 ms and 54 kB and targets of 400 ms and 110 kB.
The median post spent 173 ms on finding its gate and being admitted, 107 on its author's shard, and 190 on the slowest
of its terms, or 296 if it was thrifty.

Figures are in virtual time. *Storm* pools three seeds, about 1,080 posts. Differences under 10 ms, 1.5 kB or 0.4 points
are noise. *Tenfold* is seed 1 alone, with `--peers 300 --load 10 --for 40s`.

    murmur-lab run storm --mode virtual --peers 400 --load 3 --for 25s --posts FILE --seed S \
      --set data=20 --set warmup=20s --set lead-in=5s --set settle=10s

## Each change by itself

These runs made only a tenth of the searches, to save time.

| Storm | p50, ms | Over 2 s | kB | |
|---|--:|--:|--:|---|
| As it was, with the card looked up ahead | 543 | 6.1% | 140 | |
| No resends once a shard is saved | 552 | 6.0% | **128** | Kept |
| A lane needs two contacts' word | **520** | **4.6%** | 140 | Kept |
| Replicas repeat a delete or rename after 10 s, not 2 | 544 | 6.3% | 139 | Removed: a delete whose device dies then shows for too long |
| An appeal after 0.6 s | 550 | 5.5% | 144 | Removed, see below |
| Terms start at the author's shard's first acknowledgement | 533 | 6.4% | 140 | Not worth its risk |
| That, and five writes whenever three fit the budget | 517 | 5.8% | 143 | The five writes are kept |
| That, and always four writes | 549 | 6.2% | 138 | No gain |
| Terms do not wait for the author's shard | 458 | 5.7% | 141 | Unsafe, see below |
| No gists | 547 | 5.8% | 147 | Gists stay |

| Other change | Gain |
|---|---|
| A device remembers its gate, and saves its card once a day | In the calm, a later post takes 385 ms and a first 435. The lab gives nearly every post a new device, so its figures show none of this. |
| A gate's list of signers keeps members that nap | Vouches fall from 11 kB a post to 3. Part of that is the lab's, whose prepared lists lacked all sleepers. |
| A partner that is short of upload is asked last for a copy | Tenfold: 26% over 5 s, not 40%. Waiting 1 s in place of 0.2 gains no more. |
| The lookups of retries are no sample of the strain | A writer's retries alone had held its strain at 0.35, which allows half a round a second. |

The remembered gate is asked at once, but its answers count only when three contacts have named it afresh. That takes
no longer than the admission, so a stale or poisoned memory can cost nothing.

We found the last change through a run of 100,000 peers. A post of 53 terms there had reached seven more of them in a
minute, long after the traffic had ended. That is the pace of a writer that yields. We infer, and did not see, that
retries at some swamped word had kept its strain up.

## Together

On seeds 6 and 7, which no tuning used, with all searches and with the later duties still in:

| | p50, ms | p95, s | Over 2 s | kB | Tenfold, over 5 s |
|---|--:|--:|--:|--:|--:|
| Before | 617 | 3.7 | 12.9% | 150 | 39% |
| After | 538 | 3.3 | 8.9% | 123 | 28% |

The second row also has other work of the same hour. **Every target is missed.** Sevenfold still has 10% over 5 s.

## Two round trips: not built

[Intents](../replaced/intents.md) were since built, and removed.

Skipping the wait for the author's shard gains 85 ms. But a post can then show under its terms while no purge can list
it, as when a lossy link drops five packets and the phone goes offline.

| Way to make it safe | Why not |
|---|---|
| Store the signed post on the author's shard before its admission | A refused post could show |
| Keep the unsigned post on those replicas, for a purge to find | It is not copied, so churn loses it. To settle it they must search its terms, which anyone could set off. |
| Make that a signed record of a new kind | A refused or cancelled post would leave hashes of its words, and every reader would have to skip them |
| Put the post's terms in its claim | Claims lapse after 90 s |

The third would work, in about 200 lines. It is the next thing to try if 85 ms matter.

## The early appeal

6bdf8c4d has it. We froze three replicas of a word with 40 posts a second, each from another device. The other two
then sent 55 to 78 kB/s as members, which is the class of summonses, in place of 5. Lookups doubled. Common words stick
in just that way at full size, so we took it out. It is worth another try with a bound on what a neighbour resends.

## Seeds and ranks stay

[Carriers](carriers.md) have since replaced seeds.

Posts of 140 Chinese characters, in the calm: 2.2 s at the median and 2.4 at the p95 with seeds, and 2.9 and 4.1
without. That is 20 posts each.

Without ranks, a set at ten times its capacity saves 55% of what it could, and with them over 90%. Yet tenfold is
quicker without: 26% over 5 s against 38%, though with 2.1% of searches flagged against 1.2%. Sparing short partners
gains as much, with no more flags.

## One signature a pass: not built

It would save 15 kB. We know of no well-kept Go library for a multi-signature on Ed25519. BLS takes 3.6 ms a check,
which at 77 replicas is more processor time than all the rest of a post.

## What is left

- **The tail** is shards with three silent replicas, or no lease. No writer can shorten that.
- **Tenfold** fails about 10 s after the event begins, at a mean upload of 320 kbit/s. Raising the weights of storing
  and guiding from 14 and 5 to 30 and 12 gave 19% over 5 s in place of 26%, with searches no worse. That is one seed,
  and was not tried under a crowd, so it is not in. Yielding a third as steeply gained 3 points more, and cost searches.
- **The calm** stays at 91 kB. Five writes with four signatures each are 53 of those.
