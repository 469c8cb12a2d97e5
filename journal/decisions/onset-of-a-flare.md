# A flare's first page leaves before its crowd has filled the holders' links

**Problem.** On 400,000 peers, a flare's first seconds made [40% of all searches over 400 ms](../measurements/climbing-to-full-size.md#400000-peers-with-lanes-that-last). No benchmark on one machine showed it, since those shrink the crowd.

## A run that shows it

What swamps a holder is the number of its term's contacts, not of peers. So 5,000 peers will do if all are members, with full tables and the whole crowd. It takes 22 core-minutes, and 32 GB if Go may use 40.

    murmur-lab run storm --mode virtual --peers 5000 --for 3500ms --seed S --set nat=0% --set data=1 --set stand-ins=off \
        --set full-tables=on --set event=none --set warmup=2s --set lead-in=0s --set audit=off --set disks=memory \
        --set bare-surges=on --set 'surges=#flare1 500ms 3500ms 12000 1500'

The figures below are of a temporary build of that run, without suggestions. It logged each lookup, vote and page, and timed searches inside the peer. Its readers kept no rumours or holders, as at full size, where few search twice.
It ended before the checker, and its flags include readers that froze, about 30 a run. From seed 4 on, a quarter of the searches had a second word.
The tree has 3,100 relays and not 7,800, so it is one level shallower, and each relay has more than twice the readers.

## The least time, and what happened

A hop takes about 45 ms. A search reaches a contact and then a holder, whose vote reaches a root: 135 ms. Five levels follow, and the reader's hop, which makes 400 ms for the very first reader if pages are small.
A new tag's page is empty until its posts have been admitted, at about 300 ms. After that it is 10 kB, and a relay with ten cold children needs 160 ms of its link for them.

| | Before (seed 1) | With both changes (seed 2) |
|---|--:|--:|
| Reads that contacts start at each holder, in 400 ms | 4,100 | about 1,000 |
| Readers that ask the holders themselves | 660 | 120 |
| The median root has a page, ms | 404 | 204 |
| The median outer relay has one | 650 | 500 |
| Its votes | 4 | 5 or 6 |

1. Each of 1,340 contacts passed five lookups on before it believed in a crowd. That is more than a holder's downlink can queue, and its answers fill its uplink for 200 ms too.
2. The holders woke the roots at once, but the roots' poll came back into that flood. It was late, and lost some votes.
3. A page of four votes has every reader ask the three other holders. That keeps them from voting in the next tick, and from sealing lanes. It lasted one tick in seed 1, and two in a run with second words.

**Wrong guess:** that contacts who [name the holders](hot-pages-without-votes.md#a-flares-first-seconds) were to blame. A reader that is shielded does not ask them. The first pages have votes, and need those names.

## Options

| Option | Verdict |
|---|---|
| **A contact believes what two to five lookups all but prove** | Taken. Two that come within 20 ms seem like 7,000 searches a second, and it believes a hundredth of that. A term at half the rate for relays passes in 1% of lookups. |
| **A holder sends its vote with the call that wakes a root** | Taken. It leaves with the 33rd read, ahead of the queue. Standbys count readers too, since it takes five votes. The root counts it like any other. |
| A contact starts only one read for a term | Not built. Its readers would ask the holders themselves, with larger requests. |
| A holder stops answering once it has counted a crowd | Not built. The first hundred readers have heard of no relay, and would be flagged. |
| A poll waits for a fifth vote from when it has the fourth | Not built. It delays every page that has only four, and the flood was the cause. |

Searches for the tag alone in the first 2 s: 24,000 in seeds 1 and 2, and 18,000 in the others. We tuned on the first two. The vote was not run without the other change.

| Over 400 ms; p99, ms; flagged | Before | Told by the second lookup | And the vote is sent |
|---|--:|--:|--:|
| Seed 1 | 4,879; 763; 109 | 3,261; 640; 49 | 412; 429; 40 |
| Seed 2 | 5,353; 806; 139 | 1,659; 528; 60 | 320; 420; 58 |
| Seed 4 | 1,759; 610; 97 | 1,269; 535; 37 | 146; 391; 34 |
| Seed 6 | 5,321; 901; 141 | 1,013; 505; 28 | 138; 381; 30 |
| Seed 7 | 4,063; 794; 99 | 1,697; 572; 42 | 190; 404; 36 |
| Seed 3, with a sixth of all members silent, two replicas among them | 4,851; 1,150; 571 | 2,787; 1,088; 174 | 1,040; 1,150; 274 |
| Seed 5, where the tag had 48 posts before | 7,288; 1,250; 425 | | 6,797; 1,042; 114 |

The command as it stands, with the checker and seed 8, kept all promises before and after. In the flare's first half second, 2,119 of 6,400 searches took over 400 ms before and 86 after, and 65 and 2 were flagged.
Over its 3 s the tag's p99 went from 563 to 345 ms. Those readers soon have the rumour, so the later seconds are too kind. [At full size](../measurements/where-the-time-goes.md#the-second-table) the tag's p99 then fell from 828 to 355 ms.

**Cost.** More searches for the tag with a word were flagged: 41, 30 and 52 of 6,000 became 60, 56 and 77, in seeds 4, 6 and 7. We did not trace those. Two peers can now make one contact advise relays for a moment, where it took six.
In a storm of 800 peers at five times the load, three seeds had p99s of 497, 458 and 463 ms before. Two runs of each gave 446 to 499 ms after, and the bytes of a search stayed within 2%.

## What is left

- **A term that already has a page.** The last row hardly gained. Its roots must fetch records from the flooded holders, and each level then takes 130 ms, so outer relays have the page after 1.1 s.
  Readers have asked seven relays by then, and all send it. A cold relay could fetch one page and not two, and serve its children before its readers. Neither was tried.
  Before the changes it had the marks of the run at full size: 20% flagged at first, and relays that refuse. So we guess that there the first page came late enough to be full.
- **Three holders that cannot vote** still cost each reader a round trip, until posts fill a page.
- **The tag with a common word.** At full size 5 to 7% of those were flagged throughout the event. This run has no common word with lanes, and does not show it.
