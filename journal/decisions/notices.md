# Telling a term's contacts that it is hot

**Problem.** On 400,000 peers the hot tag and the word "the" shut their homes down, and stayed so ([what broke at each size](../measurements/scale.md)). No small network had shown it.
All figures here are single runs in virtual time, on 1,000 peers unless stated. Nothing was run again at full size.

## Why small networks hid it

A term's lookups are divided among its contacts: 95 on 1,000 storing peers, and 1,340 at full size. A contact looked for lanes only once it had seen six writers itself.
At 1,500 posts a second that takes 0.2 s in the small network and 2.7 s in the large. It then asked twelve keepers, who asked the home.

| Old code, 1,000 or more posts a second for one term | Saved, p50 / p95 |
|---|--:|
| bd3a942, 95 contacts | 0.57 / 1.5 s |
| The same, with 6,000 searches a second at first and a full page at the home | 1.1 / 6.3 s |
| 92e2ce1, where full tables also divide the lookups among all 1,000 | 2.8 / 12.7 s |
| 992abcb, likewise, with stalls and hostile peers | 8.9 / 37 s, and the audit fails |

The loads differ from row to row. The last is the collapse: from its second second on, over four posts in five were still pending when their callers stopped waiting, to the end of the run.
A first try, 1,500 peers with naps and 2,500 searches a second, also collapsed on bd3a942, but it overloaded every peer. So did 1,000 peers with naps and a hashtag's 1,500 posts a second, with and without notices.
All three were stopped for lack of memory. On 400 peers at the same load a peer, with notices, posts were still pending when the audit came 8 s later.
A plain word has a third fewer shards a post, and [that run with naps](../replaced/earlier-figures.md#one-term-at-its-full-size-rate) keeps the promises.

## The roofline

A peer sends 100 kB a second, and receives 2.5 MB.

| Peer | A unit of work costs it | So it can do | It is offered |
|---|---|--:|--:|
| Home | 100 to 130 B for an acknowledgement or a redirect | 800 a second | 1,500, and each is sent again until it is answered |
| Home | 2.3 kB for a search, in the mean of pages and references | 43 a second, or 65 at once | 12,000 |
| Lane | about 300 B for a post, with its copies | 300 a second | 23 among 64 lanes, and 94 among the first 16 |
| Contact | 130 B for a lookup | 750 a second | 38 |
| Relay | 5 kB for a page | 20 a second | 2 or 3 |

So the home cannot even redirect the writers, and nothing about a post need reach it. Lanes, contacts and relays have room tenfold.
What was missing was a way from the home to the contacts that still works when the home is flooded. Every old one was a question to the home:

- keepers asked it for the outline;
- each replica of each lane asked it about a hint, and again after every failure;
- a writer whose lane had failed once went to it;
- every delete went to it;
- in a flare every contact read it.

## Options

| Option | Verdict |
|---|---|
| Contacts ask sooner, or ask each other | Not built. A contact cannot know from one lookup in a second, and 1,340 who ask at once are a flood too. |
| Redirected writers tell their contacts | Not built. The home redirects 800 a second, so a third of the contacts would not know after a second. |
| Each replica tells all contacts | Not built. That is 170 kB from a peer with none to spare, and a lane could not trust a forwarded word. |
| **Replicas sign, heralds gather three signatures, and four trees carry them** | Kept. The home sends four small messages. |
| Outlines by notice too, in place of keepers | Not built. They must be under 9.5 s old, which at full size would be about 11 kbit/s a peer. Lanes never go stale. |

We estimate that notices cost a peer of a full-size network 2 to 3 kbit/s. In a flare on 1,000 peers, where every peer hears all, they took 15 to 25 for ten seconds.

## What each change gained

Other work landed between these runs, so compare only within a row.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Notices of lanes, with hints confirmed by contacts, and no holding back (db572ba) | 1,500 posts and 600 searches a second: saved, p50 / p95 | 2.8 / 12.7 s | 0.55 / 1.1 s |
| Notices of crowds (the same commit) | 500 peers, three tags at 15 to 30 searches a second: their p99; a home's upload for pages | 496 ms; 110 to 230 kbit/s | 423 ms; 20 to 70 |
| Roots read lanes before the home, and 0.15 s nearer to now (6434f41) | `flare`: age of the newest result, p99 | 4.3 s | 2.1 s |
| Only the nearest contacts read a flaring home, and first pages skip part of the tree (956991c) | See below | | |
| Roots keep to old lanes for 0.7 s (b2f7b8f) | Seen once as a page of 4 s at a change of lanes | | Not measured alone |
| Deletes follow hints (80ee168) | Up to 330 kbit/s of a home's upload went to offers as deletes came in | | Not measured alone |
| Replicas wake the roots, whose first page is half as deep (dfaea4c) | 2,400 searches in a flare's first second, with a full page: partial, on two seeds | 1,818; 1,822 | 120; 159 |

The half page alone gave 503 and 203. Two further seeds with both gave 208 and 231.

## Who reads the home in a flare

These are runs with 12,000 searches a second for 0.4 s, on a tag that has no posts yet.

| | The tag, p50 / p99 in the first second | Posts that took over 2 s |
|---|--:|--:|
| Every contact | 200 / 430 ms | 1,680 |
| Only the roots | 500 / 740 ms | 300 |
| The same, with the short cut (6434f41, removed) | 440 / 680 ms | 390 |
| Those within 48 members | 690 / 950 ms | 360 |
| **The same, with the short cut** | 220 / 440 ms | 4 |

The last is the best of single runs: another seed had 460 slow posts. Without any flare, 150 searches a second on 600 peers had a p99 of 390 ms in their first 10 s, against 295.
A cold relay needs three of its parents, so each level of a cold tree waits for the slowest of three.

With a full page the number is delicate. Within 12 members, the few who have a page are swamped, and within 96 the home is. Each failed over three quarters of the first second's searches on one seed of two.

## Before and after

These are the same runs at 992abcb and at dfaea4c. The upload scheduler and a cheaper write path also landed between the two.

| | Saved, p50 / p95 | Searches flagged | Promises |
|---|--:|--:|---|
| A word with 1,200 posts and 300 searches a second, stalls and hostile peers, seed 7 | 8.9 / 37 s → 0.34 / 0.96 s | 315 → 0 of 4,100 | broken → kept |
| A tag with a full page, 1,500 posts a second, and 6,000 searches a second for 0.3 s, seed 2 | 6.3 / 8.9 s → 0.42 / 0.93 s | 908 → 152 of 4,900 | kept |

Before the replicas woke the roots, the second row had 1,461 flagged, which was worse than the old code.

## A backlog

Three of a home's replicas were frozen for the first 5 s of 1,500 posts a second. New posts were saved in time again 2 s after they woke, and the 10,000 that had waited were through about 3 s later.

## Wrong guesses

- **That contacts relaying a flare only do harm.** They hold up writes when all read the home, but the tree alone is twice as slow.
- **That a term with lanes is live.** Lanes outlast the heat by over a minute, and readers who ask two relays for a page that cannot prove itself lose a round trip.

## What is left

- Searches that reach the home before its notice has spread do not look again. With a full page that is 5 to 10% of a flare's first second, all `partial`.
- Posts that reach it then wait out a round, and take 3 to 4 s.
- When a term with lanes falls silent while a crowd still searches for it, each root reads every lane at every tick. With 16 lanes in each of two ranges, 6% of those searches were `partial`.
- A search by date for a term with lanes reads its home, unless the term has 100 lookups a second.
