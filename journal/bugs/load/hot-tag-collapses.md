# A lasting hot tag is flagged, and the commonest words are not reached

Partly fixed. **Found by** the project's own runs at [100,000 peers and more](../../measurements/scale.md). The fix has not been tried at that size.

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

## The scenario's audit

`murmur-lab run crowd` then flagged under 1% on seeds 101 to 103, but none passed its audit. On seed 102, 1,515 of 2,745 timed posts were never saved and one answer had a silent gap. Seed 103 had five.
Logs of every read and every round of writes showed five causes.

| Cause | Fix | Test |
|---|---|---|
| Three empty pages outvoted an honest one whose references were all too new to be due, although it said nothing of the posts below them. That held for replicas too. | Its peer is asked for the records. | `testdata/reads/records.txt` |
| Two relays that one liar had named passed for two of the four answers that end a read at once. | One contact's relays are one voice. | `testdata/reads/relays.txt` |
| The term stayed in four lanes at 100 posts a second. At half the budget they turned posts away, so the count that should have added lanes fell. | Lanes that are short of upload bear half their rate. | `TestLanesThatAreShortOfUploadGetMore` |
| A poll was judged against the share for upkeep before it was read, so its fallback was never reached. Busy replicas refused their fellows and lost their leases. | The share for relays pays if need be. | `TestAPeerWhoseUpkeepIsSpentStillAnswersWhatALeaseDependsOn` |
| A reader whose relays were 200 ms late with a second page read every lane. The roots then got sparser pages, from which fewer second pages could be spliced. | In a strained network the relays have the whole time, and there is no fallback. | `TestInAStrainedNetworkABusyTermsSecondPageIsLeftToItsRelays` |

One run each of seed 102, with each step added to those above. All but the third were stopped before their audits.

| Step | Flagged | Posts |
|---|--:|---|
| None | 1.7%, and 9% in the last second | 604 of 2,995 saved within 2 s |
| Both fixes of silent gaps, and more lanes | 1.3%, rising | |
| Polls | 2.8%, rising | 2,811 of 2,812 timed posts saved by the audit. The other's lane had two silent hostile replicas. |
| No fallback for second pages | 0.79%, steady | 1,959 saved within 2 s |

With the whole time for the relays too, seed 103 flagged 0.83%. Those two seeds were tuned on, and [six new ones](../../../docs/verify/performance.md#long-lists-crowds-and-load) did worse: 1.1 to 15% flagged, with no silent gap.
Three of five audits passed, and the others had 2 and 20 writes pending. On seeds 201 and 202 the flags of first pages still grew in the last ten seconds. [Two more loops](#the-flags-that-grew-late) were behind that.

**Wrong guesses.** That the gaps took several lying contacts: the five hostile responders were only what the first false page claimed. That the polls alone would keep four lanes going: without more lanes they failed as before.

**Cost.** In a strained network 10 to 16% of a busy term's second pages are flagged, where the fallback had completed most of them until it brought the rest down. A term whose lanes are short has up to four times as many to read.
A read with four relays' pages, two of them one contact's, waits for a fifth that is on its way.

**Three hostile voices.** Seed 103 still had two in 47,583 answers. In both a lying contact's relays and two hostile ones of the reader's own choice sent empty pages, and the others did not answer in time.
Honest contacts had said that the page would prove itself. A single term's page that two contacts expect to, and that is not filled by posts of the last 9.5 s, now takes four voices or is flagged (`testdata/reads/relays.txt`).
That rule has since been [extended to every first page](../hostile-peers/three-relays-hide-posts.md).

**Still open: a tag with few posts.** `TestKnownBugAHotTagIsFlaggedAmongStallsAndNaps` flags 43 to 48%. Its home now keeps its leases, and 4 to 11 of about 100 posts stay unsaved where 27 to 85 did.
But the references alone that sixteen roots ask for take most of its replicas' share for relays.

| Tried in vain, on seed 3 | Flagged |
|---|--:|
| Roots keep to one page | 47% |
| No outer tree, so six roots | 35% |
| Both | 30% |

With six roots the home copes. The posts then dip below the nine a second at which pages flow, every relay and reader needs a quorum, and the members have no upload for that: they already use about 85% of it.

## The flags that grew late

Seed 205 was run with a log of every read, refresh and round of writes, and of each peer's upload by share. The median member used nearly all of its 400 kbit/s, so any waste came back as failures. There were two loops.

**A flagged page woke a second tree.** The cursor of a flagged first page reads again from the top, for 20 results and those that it has given. That is a long page, which comes from the tree of 120.
A cold relay asks five or six parents, and draws new ones when they fail. So a few such readers kept some 130 relays refreshing, all in vain, and their roots asked the lanes for 61 records each. That flagged more first pages.
In a strained network a relay that serves a query's usual pages now refuses its long ones.

**Lanes' replicas were relays too.** They spent about 100 kbit/s on that and had 50 for storing, so they turned posts away, and the retries took the rest. Three lanes of sixteen saved under one round in six.
A root then took two seconds of posts to fill its page, which stopped proving itself before it reached the leaves. A lane's replica that is short of upload for storing now leaves the term to other relays.

| Seed 205, one run each, stopped before the audit | Flagged | Posts saved within 2 s |
|---|--:|--:|
| Before | 22.5% | 1,245 |
| Long pages yield | 3.4% | 1,302 |
| And a relay that is short for storing refuses | 0.83% | 1,805 |

The last row also had the [rule of four voices](../hostile-peers/three-relays-hide-posts.md), and refused for any term. That was narrowed to the lane's own, or a network that is overloaded with writes would have no relays. Seed 201 then flagged 1.2%, where it had 8.7%.

**Still open.** Seed 301, which was new, flagged 5.4%, most of that in its last five seconds. Half of its posts took over 4 s to save, and two were pending at the audit. So some loop remains.
A log of its first twelve seconds showed two of sixteen lanes that saved nothing, and one of the four earlier lanes that still had six times a lane's usual rounds and saved half. Every flare now [begins with those four](burst-makes-word-dear.md), so that change may have a part in it. Its end was not traced.
On seeds 201 and 205 a tenth to a third of second pages fail. Most failed first pages are those of roots, and of members whose upkeep among the stalls leaves them nothing to ask with.
A lane with three replicas away saves nothing until its set is re-formed.
[Three later seeds](../../../docs/verify/performance.md#long-lists-crowds-and-load) flagged 0.47 to 1.5%. Seed 401 left 38 posts pending. All of its sleepers wake as the traffic ends, and 30 s later 352 peers had not recovered, among them three replicas of a lane that held posts up.
With a later audit none was pending. No fix was tried for that.

**Rejected on paper.** Counting long pages as a query of their own, so that only a crowd of them has a tree: each lone reader would then read all sixteen lanes.

**Cost.** In a strained network a hot query's pages of over 20 results are flagged, and its live searches cannot catch up or look for deletes. Nearly every such refresh failed in the run before the change, but under milder strain some would have worked.

**Tests.** `TestInAStrainedNetworkOneReaderWakesNoTreeOfLongPages`, in which one reader caused over 140 requests before, and `TestALanesReplicaThatCannotKeepUpLeavesRelayingToOthers`.
`TestKnownBugLongPagesAreFlaggedWhereRelaysAreShortOfUpload` shows the cost. `TestKnownBugACrowdWithLanesIsFlaggedAmongStallsAndNaps` is the crowd on 60 peers, where each has far more of the writes to store.

**A limit of that last test** went from a half of eight replicas to three quarters in dfb4e80. The half was wrong: a trace of three runs showed only three or four short of upload when they were asked, and the others are right to relay.
The test now also requires that every one that is short refuses.

**Two leads that came to nothing.** Each figure is one run in virtual time.

- In a small network every member holds a lane, so all might refuse to relay. On 34 members with 80 searches a second, at most about half of the requests met a relay that was short for storing.
  With 150 posts of five words a second 5 of 1,145 searches failed, and 2 of 1,144 without the rule. With 400 of one tag, nearly all failed from the seventh second on and no post was saved within 2 s, with the rule or without.
- A hot tag's backlog drained at two posts a second. One device with 1,000 pending posts did that in a network that allows 1,000 in 10 s, since admissions lapse while they wait and must be got again.
  With a period of a minute it saved 11 a second, or 6 at the worst, and its own upload was the limit throughout. Sixty devices drained as many within 14 s of the home's return.

## Silent lanes

A reader tried four lanes of each range before it read the rest, which doubled its round trips. It now keeps 64 reads under way while it has found nothing:
`TestASearchReachesPostsBelowThreeRangesOfSilentLanes`. Below four ranges of 64 it took 1.57 s, and below five it was flagged. A read costs 1.6 kB of upload, so no order of reads
lifts that bound by much. A summary of each range would, but a post can be written into an old lane at any time, so lanes would have to be sealed. Roots, and readers in a strained network, still read few lanes at once.

## Three sleepers at the home

Still open: `TestKnownBugThreeSleepersAtItsHomeStopAFlaresPosts`.

**Tried: standbys sign too** (f16e0fe, undone). The two replicas that are awake and the two standbys all see the flare, so three of seven holders could sign its notice.
On 20 members that test's posts were then saved in time, in three runs of three.

| The three are not asleep but | With that change, a post is saved after 3.5 to 4 s, and |
|---|---|
| cut off from all | they answer whole for 9.6 s at most, so nothing was due yet. Their standing may last 18 s. |
| cut off from the writers and the other holders | the notice reaches them through the rest, and one that searches reads the lanes |
| the same, and one misses the notice | **its whole answers lack the saved posts**, in three runs of three |

`TestThreeOfItsHomeBeyondACutHideNoneOfAFlaresPosts` is the last row. **Wrong guess:** that a plain cut would show the harm. A census that fails ends a standing early.

**Why no other signers would do.** Writers and the other holders hear the same from three sleepers as from those three. Those renew each other's leases, and a reader needs only their pages.
So a post that is saved without one of them can be due while a whole answer lacks it. Its writer must wait until they can answer no more, which is what re-forming the set waits for.

**Rejected on paper.** A lease could take four of the seven holders, so that the other four may open lanes. But standbys are in no set, so two views of the seven need not overlap.
Every shard would pay for it, and the last release's replicas would go on answering with three. Or every reader could read four lanes of every term, which is five times the reads.

So the posts wait until the set is re-formed, as any word's do, or from 435 members on until a sleeper wakes.
On 20 members that took 40 s, and `TestAFlaresPostsAreSavedAndFoundWhileThreeOfItsHomeSleepOn` shows that all are then saved and found.

`TestRootsThatMissedTheNoticeFindTheLanes` shows roots that hear no notice and get nothing from the home. If they do not ask the contacts, all of its searches fail.
In one run of 21, 11% failed all the same, because [they asked each other](deaf-roots-agree.md).

## People by one letter

Not reproduced. At full size each of the lab's sixteen first letters has about 11 searches a second. That rate was run on 120 peers with stalls, naps and 18,000 profiles under one letter, in a lab that was changed for it.
At 800 kbit/s 3 of 464 answers were flagged, and at 400 kbit/s 1 of 323. The rate lies just below that of relays, so they come and go, and the home serves half of the readers as well as the roots.
The busiest peer sent 830 kbit/s. So a home with a full-size member's other work may well be overloaded, but that is a guess. Virtual time also leaves out the 10 ms that ranking a shard takes, and the large run was starved.
