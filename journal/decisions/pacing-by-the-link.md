# Pacing by the link

## The problem

Writes were paced by the upload budget alone. Ten posts of 40 words put 4.3 MB on a link of 128 kbit/s in a minute, and were not saved.
On 1 Mbit/s, which is above the budget, its bursts stood in the router for 400 ms.

LEDBAT and BBR assume one receiver. A post has a hundred, with unlike round trips, and a tenth of them are dead.

## Options

In virtual time: the time to save those ten posts at 128 kbit/s beside a search a second, the searches that were flagged, and the p95 of the delay that 30 posts add to 1 Mbit/s. One run each.

| | Queue 50 ms | Queue 300 ms | Queue 2 s | Added delay |
|---|---|---|---|--:|
| The budget alone | over 60 s, 3 of 35 | over 60 s, 6 of 31 | over 60 s, 15 of 29 | 397 ms |
| A window, in which a burst holds room until its answer or its resend | 55 s, none | 48 s, none | over 60 s, 4 of 39 | 460 ms |
| **A window, in which any answer frees all that was sent before its request** | 63 s, none | 50 s, none | 68 s, none | 117 ms |

The first window leaks. Resend timers run out while the bytes still stand in the queue, which frees their room and doubles them.
The second uses that the uplink is one queue. Dead peers and slow disks then hold no room either, so the storm hardly notices it.
Its times vary by about 10 s between runs. The link needs 50 s for the 800 kB.

The link's speed was first taken from the bytes that had passed. With a short queue most of those are dropped, and the estimate stayed at up to seven times the truth. It now counts answered bytes.

Silence is no sign of loss, since peers die. So a server says when a resend has begun its exchange.

An import still added 1.7 s. Each of its 32 workers first looks for a delete, and searches do not wait for the window. Those looks now take their turns with the live searches, which leaves 0.2 s.

## The storm

`run storm --mode virtual --peers 400 --for 60s --load 3 --set data=20`, seeds 1 and 2, before and after this and [the waits](links-that-change.md), in ms:

| | Search p50 | Search p99 | Saved p50 | Saved p95 | Flagged |
|---|---|---|---|---|---|
| Before | 136, 146 | 344, 377 | 587, 791 | 3,827, 10,809 | 1, 16 |
| After | 136, 147 | 341, 366 | 589, 790 | 3,036, 10,833 | 0, 13 |

## A thin downlink

At 64 kbit/s the window saw nothing, because requests are small. The gaps between a page's pieces show it. Flagged searches fell from 4 of 20 to 1, which is the first.
A search still draws 22 kB, where one page and four lists of references would do: the records are late, and others are asked for theirs.

## Phones

`run phones --mode virtual --peers 500 --set data=10`, seed 1. Other changes to searches came between the two runs.

| | Before | After | Target |
|---|--:|--:|--:|
| Whole answers from a jump to 700 ms on | 87.1% | 96.9% | 99% |
| Writes saved within 30 s on slow links | 80% | 98.8% | 99% |
| The same on thin links | 56.8% | 56.8% | 99% |
| Delay that a burst adds to 1 Mbit/s, p95 | 525 ms | 112 ms | 150 ms |
| An idle client's longest silence, in a run of 360 s | 7 s | 296 s | 300 s |

The seven slowest posts were those of two reachable peers, probably on thin links.

## Not done

Answers are not paced. Scaling the budget by the estimate would do that, but only a peer's own calls can raise the estimate, so one false cut would keep a storing peer short for good. The budget now follows [a measurement](measuring-the-uplink.md) instead.
