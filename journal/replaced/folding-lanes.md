Replaced by [lanes that last](../decisions/lanes-that-last.md).

# Folding silent lanes

**Problem.** All three runs of 100,000 peers failed their audits on the commonest words. The traffic had stopped, and the first searches for "the" were flagged and lacked saved posts.
Any lane may hold a newer post, so the newest page of a silent term takes a quorum of every lane. At 400,000 peers "the" has 64, as many in a next range that stays empty, and 20 in the rivals from its start.

`TestTheCommonestWordFallsSilentAndItsLanesAreNotRead` plants that on 80 members, with 25 stragglers after the last full turn. Figures are from virtual time.

| 45 s after the last post | Unfolded | Folded |
|---|--:|--:|
| Calls to lanes for five pages of the word, and two of a query that a fifth match | 2,529 | 0 |
| Of 100 readers within 0.1 s, flagged and empty | 100 | 0 |

The second row is the audit's failure. A lone reader got through. A crowd is sent to relays, whose holders must read the lanes for their votes, on a ration of 18 reads.

## Options

To know that 64 shards have nothing new, somebody must ask them all every few seconds, or they must have promised.

| Option | Verdict, on paper unless it was taken |
|---|---|
| Holders poll the lanes for their readers | 160 kbit/s for each, for ever. A cold search has nothing to use. |
| Lanes stop by the clock when their range ends | A range lasts up to 79 s after the last post, and the audit comes after 56. Posts that were held up would all go to the home. |
| Lanes need a licence, renewed by notices | Every hot term's writes would depend on a notice every few seconds. |
| A lane closes itself once its newest post is old | An empty lane cannot know when it was opened. One hostile replica could reopen it with a new post, under a home that calls it empty. |
| Close each lane after its newest post, and have the home list those times | Nothing is copied. But a few seconds of stragglers put a first page in 20 lanes, which is more than a vote may read. |
| Close, and let the drain move the records home | The home drains the same range into the lanes. Each could drop a record because the other had it. |
| **Close from a common cut. Holders copy what lies above, and lanes keep it** | Taken. |

Only the closure has to be replicated, and it is a hand-over, so seals and repair carry it as they are. What a holder has copied is its own knowledge, which a reader weighs like its page.
So the three sealed facts that [we once estimated](../decisions/shard-size.md#silent-lanes-and-bursts) are one.

- A lane stores a record and only then looks for a closure, so no acknowledgement can pass one. That also lets a tombstone erase its post there.
- Only the part above the cut closes. When sleepers wake, their backlog still goes to the lanes.
- A lane says that it is settled 11 s after it closed. Two hostile replicas and a late honest one could save a post until then.
- It takes three holders to close a lane. One in three homes has a hostile holder, who could otherwise send a hot term's posts to it.
- A jury counts a closed lane's answer as service. Otherwise two replicas that acknowledge everything could have the honest ones banned.

**What failed.** With half of a holder's upload, folding 256 lanes among 20 members made a search flagged that had been whole. It now has the drain's 30%.

With two lying holders, up to 3 of the 100 readers were flagged on most seeds. The honest holders were too busy to send records, and a page of references counted as progress because it listed hand-overs.
So the reader went to the lanes, and not to the relays. Folded hand-overs no longer count.

**Found by an independent, model-run check.**

- Only the lane knew its closure. With its seven holders cut off, the set that took their place saved a post and a tombstone, and the home went on skipping it: a silent gap for good.
  A replica now asks the home. At first it kept the answer for good, which two cuts around one fold defeated, and it asked even for a jury, which convicted it if the home was silent.
  Sending all of a doubtful lane's writes home is not enough, since the doubt ends after a day.
  Nor is asking: two liars and a restarted holder deny the fold. So both are done. What the first costs a hot term in a blackout is not measured.
- The census believed the middle of the first three answers. Two quick liars in one lane of 64 kept the term hot, or put the cut above every post. It now waits for all that are not late, and counts what three have.
- **Wrong guess:** that 11 s also covered the home's drain, which drops a record 10 s after moving it. It is 10 s after its whole slice, so slow lanes let a holder drop posts that its fold had counted on. A drop now leaves those.

**One rule for a lost closure.** The question to the home had grown a 30 s threshold, a cache and an exception for juries, all for the day on which a lane's doubt ends. It is gone.

| Option | Verdict |
|---|---|
| A replica that cannot know the lane's whole history sends every record home | After a day none can. The deletes of old posts with "the" could be 85 a second, and a home bears 40. |
| Leases remember when they were last in doubt | A field in every report, for lanes alone. |
| **A fold lapses after half a day** | Taken. A holder asks the lanes again at its first sweep after six hours, as it does after a restart. A lane in doubt does not answer, so readers are back at it before it saves again. |

Holding a lane's closure in memory was not worth a cache: its look at the store was 0.02% of the CPU of 100,000 peers.

**Cost.** Each holder of a hot term asks one lane every 4 s. A fold takes about four calls to each lane from each of seven holders.

**Left.** The first 25 to 45 s of a silence are as before. With 256 lanes and a crowd it is longer. A query that matches fewer than 20 of the newest 512 posts reads the lanes below them.

## Not folded among 400,000 peers

In the first judged run of that size, 59 searches for "the" in the audit were flagged and lacked posts, 56 s after its last one. Receipts showed 64 lanes and 16 rivals.
The readers' first calls went to lanes 63 to 60 of both, which is the end of the range, so neither was folded. The seven holders were honest and awake. **The run does not show why,** and no small run took as long.

These runs have 500 peers in virtual time. Their build gives 100 posts a second as many lanes, and prints each holder's progress. Each is one run.

| Seconds from the last post until four holders have folded | Before | After |
|---|--:|--:|
| 80 lanes, as the storm's sleepers wake | 31 | |
| 336 lanes, likewise | 45 | |
| 80 lanes, with 40 searches a second, among stalls and naps | about 35 | about 29 |
| 84 lanes with a true 1,400 posts a second, on 1,400 peers | about 33 | about 33 |
| 80 lanes, of which five answer no fold (`TestAFewLanesThatCannotBeClosedHoldUpNoFold`) | never: 59 of 60 answers fail | under 45 |

While the term is searched for, each holder spends half of its upload on lanes that its vote cannot finish, and a pass over 80 takes 6 s and not 3. So three failed passes would use up the margin, and failing was easy:

- One lane without a quorum voided the census. About one write in a hundred to a shard takes over 2 s in that storm, and its flooders aim at the shards that were last read. A census only picks the cut, so it now needs just most lanes.
- One lane that had not settled withheld the whole fold. A page now excepts up to eight, which is half of what a vote may read. A reader weighs each exception as it does the fold, so liars can add few.
- A round's 2.5 s began while its calls queued behind a drain's. It now waits for upload first, and the drain waits for the fold.
- Every lane was asked every 4 s while it settled. It now says when it will have.

Once folded, the term bore 51 and 68 searches in 0.3 s, 43 s after its last post and crowd. None was flagged, and the slowest took 1,090 ms.

**What failed.** Paced by the scheduler alone, two passes over 336 lanes took 11 s and not 28. But among 20 members it flagged a search again, so the 30% stay.

**Set aside on paper.** Five closed replicas need no 11 s, but one lane in seven has fewer. A census could bisect its way to the newest turns, which saves one pass of three.
