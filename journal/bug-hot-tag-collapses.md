# A lasting hot tag is flagged, and the commonest words are not reached

Partly fixed. **Found by** the project's own runs at [100,000 peers and more](scale.md). The fix has not been tried at that size.

## The tree of relays

**How it showed.** On 1,500 peers with 400 kbit/s each, stalls and naps, 87% of a hot tag's searches were flagged from its seventh second on (seed 1).

**Cause.** A page had to cross the whole tree in one refresh, the top of the tree was made of the term's contacts, and a late page caused more requests.

**Fix.** Each step was run once or twice for 10 to 17 s of virtual time, and runs of one seed differ. The figures are the share flagged from 7 s on, with 5% hostile peers unless marked *.

| Step, each added to those above | Flagged |
|---|---|
| Pages that prove themselves flow, by standing requests to two parents | 23%\*, 99% |
| Members beyond the contacts form their own tree, whose roots ask for the lanes | 0.1%\*, 3.3% |
| The tree of long pages has other roots | 0.9%, 79% |
| A relay that knows too few parents takes further ones, and a late parent passes on what it has | 11%, 52% |
| A root with lanes keeps to one page | 2.2%, 12% |
| Four children and not five, no parity, and a late relay asks one parent first | 0.3%, 4.6% |
| A root in a strained network reads two lanes | 1.4%, 16% |
| Pages for relays get a weight of 24 and not 8, and may overdraw for four children at once | 1.2%, 2.7% |
| The outer tree has ten roots | 2.8%, 9.4% |
| A reader that is short of upload does not pad its requests to relays | 0.1%, 3.2% |

The last two rows are seeds 3 and 5. Seed 5 begins with no quorum at the home, and flags nearly every answer of its first three seconds.
A root also reads on past a home's page whose posts are over a tick old, and a peer that is no member no longer takes itself for a root.

**Merging.** The newest posts of both parents' pages would let a hostile parent win by being fresher, and the common span by being staler. Either would spread to
the whole tree below. So a relay serves the middle of the two, with at most half from one alone. `TestOneParentCannotChooseARelaysPage` shows that.

**Tried and dropped.** Contacts as leaves of the outer tree gained nothing. **Wrong guess:** that roots spend their upload on their children. Most goes on their own reads, about 5 kB a lane.

**Cost.** A relay of a brisk term gets each page twice. A large crowd has sixteen roots where it had six. No message has changed: a relay of the last release answers a standing
request at once, and is asked about twice a tick. No network of both releases has been run.

**The scenario.** `murmur-lab run crowd --posts posts.jsonl.gz --seed S` was run on three new seeds. None passed: each was stopped in its audit, which was waiting for pending writes.

| Seed | Flagged | Besides |
|---|--:|---|
| 101 | 0.59% of all searches | No report. |
| 102 | 0.77% of timed searches, and 4% in the last second | 1,515 of 2,745 timed posts were never saved, for a reason that was not traced. One answer had a silent gap. |
| 103 | 0.29% of timed searches | Five answers had silent gaps, just over the allowance. All name the same five hostile responders, as [lying contacts](bug-two-lying-contacts.md) bring about. The audit's post was pending. |

**Still open.** `TestKnownBugAHotTagIsFlaggedAmongStallsAndNaps` flags 36 to 43%, where it flagged about 45%. In a traced run the tree was sound. The tag has ten posts a second and so no lanes,
two of its home's replicas are away, and the other three, with 300 kbit/s, refuse the roots their records. Flagged answers make that worse, since their next pages wake the tree of long pages.

## Silent lanes

A reader tried four lanes of each range before it read the rest, which doubled its round trips. It now keeps 64 reads under way while it has found nothing:
`TestASearchReachesPostsBelowThreeRangesOfSilentLanes`. Below four ranges of 64 it took 1.57 s, and below five it was flagged. A read costs 1.6 kB of upload, so no order of reads
lifts that bound by much. A summary of each range would, but a post can be written into an old lane at any time, so lanes would have to be sealed. Roots, and readers in a strained network, still read few lanes at once.

## Three sleepers at the home

Still open: `TestKnownBugThreeSleepersAtItsHomeStopAFlaresPosts`. Nothing was built, because lanes cannot safely be opened without one of the three.
The other peers cannot tell three sleepers from three replicas beyond a cut. Those renew each other's leases and keep their standing for longer than a post takes to fall due,
so their readers would get whole answers without the lanes' posts. Signatures of standbys do not change that. The posts must wait until the set is re-formed, as any word's do.

## People by one letter

Not reproduced, and not tried again: 83 searches a second on 40 peers flagged none of 1,666. Four times that flagged 45%, which may be plain overload.
