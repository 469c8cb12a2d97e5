# A storing peer's answers drown its thin link

Replaced by [measuring the uplink](../../decisions/measuring-the-uplink.md). The throttle below was built in 330dbd5a and removed again: the run still failed, two others got worse for no known reason, and liars could hold a sound peer down with it.

**Found by** `run phones --mode virtual --peers 300 --load 1 --for 5m --set data=5`, which ended with "write did not resume". All those writes were on one peer, which stores and uploads 128 kbit/s.

**Cause.** [The window](../../decisions/pacing-by-the-link.md) holds back only a peer's own writes. What the link drops of its answers and polls is sent again, so a count by share showed such peers
rise from 130 to 850 kbit/s. Other writers' retries and fellows' pulls kept that up after the traffic had ended. The window, at its floor, left the peer's own posts 1 kbit/s.

**Fix.** Once most of its requests are lost, twice over, the budget refills at the rate that got through. Bursts keep their size.

| Option | |
|---|---|
| Scale the budget by the window's estimate | Not built. That counts only the peer's own calls, and stood at 32 kbit/s on these links. |
| Set in at a quarter lost | Not built. A lossy link or two lying fellows would then starve a sound peer. |
| Tallies back to back, each of only the calls begun in it | A lost request is answered late, so loss was undercounted. It set in after 64 to 105 s and left 250 to 350 kbit/s. |
| **A pause before each tally that follows a bad one, and no say for peers that are short of upload** | It set in after 32 to 53 s on the same seed, and left 130 to 230. |

## Results

Virtual time, one run each, before and after. The small runs are `--peers 120 --load 1 --for 2m --set warmup=20s --set thin-links=15% --set data=5 --set audit-posts=50 --set audit-searches=10`.
They are overloaded throughout, with two thin links among some 18 storing peers.

| Run | Writes that did not resume | Audit's answers that lack a post | Saved p50, s | Saved p95, s | Flagged on ordinary links |
|---|--:|--:|--:|--:|--:|
| 300 peers | 3, 0 | 2, 1 | 3.8, 2.3 | 81, 25 | 10.8%, 8.0% |
| 120 peers, seed 1 | 1, 0 | 0, 0 | 41, 9 | 105, 127 | 23%, 33% |
| 120 peers, seed 2 | 3, 0 | 0, 0 | 13, 87 | 83, 155 | 17%, 35% |

The small runs passed narrowly: thin peers still had writes in their outboxes when the audit began. Their flags rose, and on seed 2 posts took far longer. That is not traced.
In a storm on 300 peers at load 3, no peer was throttled.

## What is left

The run on 300 peers still fails, with one "saved write lost". The post is on its replicas. The thin peer had recovered, and the audit's searches then filled its link with pages, so one of its own ran out of time and was flagged.
The throttle takes seconds to set in. A cure would put the peer's own requests ahead of its answers on the link, or keep such a peer from storing.
