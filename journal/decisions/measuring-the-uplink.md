# Measuring the uplink

## The problem

In `phones` a storing peer is asked for several hundred kbit/s, and one in fifty uploads 128. [Its answers drowned its link](../bugs/links/answers-drown-a-thin-link.md), and its own posts were never saved.
It also held up its sets: with one such member among some 45, the whole network's posts took a median of 13 s.

## Options

| Option | |
|---|---|
| Throttle by lost requests | Built in 330dbd5a, and removed. Loss has other causes, liars can feign it, and the throttle lifted whenever the load eased. |
| Put the peer's own calls ahead of its answers | Not built. It needs the link's speed too, and leaves a replica that serves a quarter of what it is asked. |
| Time the answers to two pings | Not built. A pause of our own, or a queue on the way back, changes that gap. |
| **Have partners time two datagrams that left together, and fit the budget to the second quickest** | The proof is one-sided. Nothing makes a thin link look wide to honest partners but chance, and any two of them prove a wide one whatever the rest say. |
| **Stop storing at under a quarter of the partners' median budget** | At 102 kbit/s the share for posting is sure of only 6, so the lower budget cannot be enough by itself. The median keeps a network of thin links whole. |

Loss and delay now only prompt a measurement, which costs a wide link 5 kB, at most once a minute.

## What failed

- **A flooded link passes no pair**, since the first datagram fills its queue. On 2 seeds of 20, ten rounds gave no reading. A round without proof now halves the budget, if requests were lost during it.
- **A doubt at a quarter lost** missed a link of 500 kbit/s. It is now an eighth, and stays until it has been looked into.
- **Leaving if no fellow had gone for a minute** was a race. Four thin replicas of one word measured in step. On 3 seeds of 50, three left before any had heard of the others, and the range stayed `partial`.
  Each now says in its votes that it is stopping, and all eight fellows must say that they stay.
- **The whole farewell of a stopping peer** did that at first. In `phones` on 2,000 peers, six thin members left before the traffic, two only after it, and one never, and nine writes did not resume.
  Under load its census does not get through. Only the fellows are now asked, with 8 s to answer. That was tried on seeds 1 and 2 of
  `run phones --mode virtual --peers 200 --load 1 --for 60s --set warmup=1s --set lead-in=1s --set thin-links=12% --set data=5`, with real posts. Other changes came between the two builds.
  Thin members that left went from 1 and 0 to 2 and 5, all after the traffic, and writes that did not resume from 0 and 24 to none. The large run was not repeated.

## What an attacker gains

- To lower a sound peer's budget it must give all but one of a round's answers, or all of them if four or fewer come. The partners are random contacts. To make the peer leave it must do so three rounds running.
- Two liars in a round make a thin link look wider, which doubles its budget until the next.
- A fellow that withholds its vote keeps a thin peer storing, at its lowered budget.
- Whoever can slow a peer's own line can make it leave, as it could by cutting that.

## Results

In virtual time, one run each, before and after. The two parts were not run apart.

| `run phones --mode virtual --peers 300 --load 1 --for 5m --set data=5` | Before | After |
|---|--:|--:|
| Writes that did not resume | 4 | 0 |
| Saved p50 and p95, s | 12.9, 93 | 1.1, 13 |
| Saved within 30 s on thin links | 63% | 100% |
| Flagged on ordinary links | 18.0% | 2.1% |

The thin member left 16 s after its start. That run had the first rule for leaving.

| `run storm --mode virtual --peers 400 --for 60s --load 3 --set data=20` | Search p50, ms | Search p99 | Saved p50 | Saved p95 | Flagged |
|---|---|---|---|---|---|
| Seed 1 | 126, 126 | 273, 266 | 524, 528 | 1,338, 1,292 | 2, 3 |
| Seed 2 | 137, 138 | 356, 344 | 599, 605 | 5,537, 6,404 | 15, 17 |
| Seed 3 | 130, 129 | 285, 287 | 532, 520 | 1,343, 1,218 | 1, 0 |

No peer left in those, and their ledgers list no pairs.

Overload does raise doubts on good links, and lowered no budget. `crowd`, stopped about halfway, made 835 rounds, and a storm on 200 peers at load 30, on real sockets with a slowed clock, made 37.
Each ended with its second or third answer.

## Not done

- A link that lets short bursts through at full speed and drops the excess, with no queue, looks wide. Its owner must still set `--max-upload`.
- A restarted peer stores again until it has measured anew.
- A thin member of a network of nine or fewer stays, and one among busy or changing fellows can take minutes to leave. Meanwhile its own posts have only their share of its budget.
