# A crowd gives up before the votes on 48 silent lanes are in

**Open.** `TestAHomeDrainsVotesAndServesReadersBesideSilentLanes` fails on about half of its seeds, mostly with over 50 of 60 answers flagged. None is wrong without a flag.

**What a log of all reads shows.** Sixty readers come at once for a word whose 48 lanes have fallen silent. They read a sample, ask again for relays, and give up after 1.15 or 1.45 s, since the network is strained.
The roots first read a sample too, for 0.2 to 0.3 s, and only then ask for votes. Each holder's vote reads all 48 lanes, mostly of seven holders. In a run that passed those took 0.7 s.
In one that failed they began later and took 1.2 s, with the holders' requests waiting for upload. So there is no slack, and any change to the peer moves seeds from one side to the other.

| Tried | Seeds that pass |
|---|--:|
| Before [the changes to reading](../../decisions/reading-beside-lanes.md) | 1 of 4 |
| Those, with routes remembered by voters too (kept) | 3 of 5, and 2 of 4 twice on later trees |
| A holder whose last search took over a tick answers with that page, if it is under 5 s old | 1 of 6 |

**Not tried.** Roots could ask for votes as soon as a lane of their sample shows no new post. A voter could ask no standbys while the replicas' requests are still in its own queue.
