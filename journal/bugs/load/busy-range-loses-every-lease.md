# A busy range lost every lease, and saved nothing for a minute

**Fixed,** in several steps. [The last](#a-date-for-each-stretch) went to the root. **Found by** a storm on 100,000 peers (d9ae4380).

**How it showed.** Four of 50,000 ranges had no quorum for writes when the audit ended, 76 s after the traffic. In one, all five replicas were honest and awake, and all were `catching-up` from 58 s on, but for moments.
None said `replicas_lost`. A replica that lacks votes says that within 25 s, so these probably had their votes and waited for copies. The run kept no logs, so that is an inference, and we do not know which shards lay there.

**A small network that does the same.** Twenty peers in virtual time, of which a range's nine voters upload 200 kbit/s. Ten clients send it 60 posts a second for 60 s.
Three replicas freeze at 1, 8 and 16 s, and all wake at 30 s. From 40 s no replica has a lease, and nothing is saved until 20 to 40 s after the last post. With two naps the range is saving again by 55 s.

**What holds the leases up,** from a trace of each replica's partners:

| Cause | State |
|---|---|
| A replica that is behind fetches from the share Vital, whose weight is 4. Pages has 24 and Storing 18, and both go on being spent while nobody can serve. | Fixed: Copying, with 36, pays when Vital is short. |
| A partner's changes are one list for all its stretches. While any are unfetched its report counts nowhere, so the quiet ranges beside a busy one lapse too. | Fixed: see [below](#a-date-for-each-stretch). |
| A replica without a lease still stores what writers send. Its fellows must copy that too before they have leases, though none of it was acknowledged. | No cause: it is far worse without. |
| A copy of over eight entries is logged as a span, so every fellow must compare again. Replicas that had all the data then wait for each other. | Fixed: recent differences are logged by their tags. |
| Records with old dates or none, such as profiles, were still logged as spans. While they keep coming, each comparison causes the next. | Fixed: see [below](#a-stream-of-undated-records). |
| A caught liar whose entries cannot be fetched gives no report, so it is no witness. | Fixed: it counts without them. |

## Who pays for repair

**The fix by itself.** A sleeper that has missed 900 posts, and wakes while readers swamp its fellows, serves after 8 and 7 s on two seeds. It took 24 and 25 s (`TestASleeperCatchesUpWhileReadersSwampItsFellows`).
Those bytes come from readers' pages while the copy lasts. We have not measured what that costs searches in a storm.

It does not cure the three naps. The table has the posts that were pending at 60 s, of 3,600, with one run for each seed.

| Change | Three naps, seeds 1 and 3 | Two replicas restart, seeds 1, 2 and 3 |
|---|---|---|
| None | 2,666 and 2,656. Seed 2 was stopped at 55 s, with 2,589. | 147, 59, 27 |
| Copying pays for vital repair: chosen | 857 and 953, but 2,611 on seed 2 | 1, 183, 28 |
| That, and a refused pull is repeated for 1.5 s | 2,332 on seed 1 | 4 on seed 1 |
| Only the repeated pull | 2,624 on seed 1 | |
| A sleeper's backlog is pulled like new posts, from Copying alone | 1,382 on seed 1 | |

**A wrong guess.** Our first form of the fix changed nothing, to the post. A request is admitted once before it is read, by its class, and that check still asked Vital.

## Copies that were logged as spans

In the trace, three replicas had every post and each other's reports, and still no lease. A lease also needs five voters, and the next four were sleepers and stand-ins that were catching up.
Each page that one of those copied became a span in its log. So it had to be compared again after every poll, over links that the copies had filled, and every comparison found nothing.

The table is for the three naps, with Copying paying, on seeds 1, 2 and 3. The last post is made at 60 s. There is one run for each seed, and runs that differ by a mere trace can end 15 s apart.

| Change | Pending at 80 s | None pending at |
|---|---|---|
| None | 1,634, 1,971, 1,623 | 120, 120, 130 s |
| Differences under 3 minutes old are logged by tag: chosen | 245, 462, 2,098 | 85, 95, 110 s |
| First copies too, where they are as recent | 455, 614 on seeds 1 and 2 | 95, 100 s |
| Every copy is logged by tag | 455, 455, 374 | 95, 95, 95 s |
| That, and a refused pull is repeated for 1.5 s | 1,638, 1,326 on seeds 1 and 3 | 100, 105 s |
| A replica stores no write while it cannot acknowledge | 2,814, 2,714, 2,581 | Over 200 s on all |
| That, and every copy by tag | 1,524 on seed 2 | 120 s |

**Why not every copy by tag.** A neighbour knows only the tags in its own log, of the last 6 minutes. It would fetch all of a newcomer's first copy back from the newcomer.
The chosen rule has that cost only for a neighbour that has just restarted or made its own first copy, and only for the differences. We have not measured it.
A record's age was read from its ID, so a page with over eight claims, profiles or deletes of old posts was still a span.

**A wrong guess.** We took the writes that a replica stores without a lease for a burden on its fellows. Without them, nothing was saved from 30 s to 130 s.
Probably they are the cheapest way to catch up, since writers pay for them. They are also what keeps three hostile replicas from dropping a post.

## Two liars

Two of the storm's four ranges had hostile replicas. Here the fourth replica misleads and the fifth forges, and the range takes 30 posts a second for 45 s.
Two honest replicas freeze at 1 and 8 s and wake at 30 s, and the third stalls twice for 3 s. Without the liars, about 50 posts are pending at most.

Both liars were soon caught. One of them should then have made up the third replica, and [no lease waits for its data](../../../docs/design/replication.md#liars-as-witnesses).
But a poll gave a report only if its fetch succeeded or showed a new lie, and under load these liars often refused a fetch. Now any failed fetch from a caught liar ends like a lie: its log is given up, and its report stands.

| With differences by tag, on seeds 1, 2 and 3 | Pending at 60 s | None pending at |
|---|---|---|
| Before | 834, 791, 741 | 100, 90, 85 s |
| After | 215, 514, 473 | 85, 85, 85 s |

Two naps beside two liars still stop the range for a while, since only one liar counts. No run stayed stuck as the storm's range did, so that may have a further cause.

## A stream of undated records

On 100,000 peers, three honest replicas stayed `catching-up` for a minute with no traffic. On 400,000 a range with no nap did so from its first second: its first replica kept its lease, the others had one now and then, and the ranges beside it were not listed as stuck.
Neither run kept logs, so that the cause below was theirs is an inference.

**Wrong guesses.** About 270 runs of 48 members with heavy naps, restarts and up to two liars all recovered within a minute, also with lanes, a shard of 30,000 posts, or floods of packets. So did a backlog of 200 entries a second, backdated posts, and the drain of a full shard.

**Cause.** The storm's flooders go on when the traffic ends. They write new identities' profiles to the first honest replica at the place of a lane, and repair spreads those. The lanes are few, so the flooders on each grow with the network.
The other replicas then always differ by more than eight records, none with a recent date. One comparison, as after a stall, logs a span. Every fellow compares that, finds such differences, and logs a span in turn.

**Fix.** A member that had a lease under 3 minutes ago lacks only what was stored since, whatever its date. So it logs all copies by their tags, except records that it has handed over.

Here 28 members have a range whose holders upload 250 kbit/s, and whose fifth replica forges. Three flooders send it 120 profiles a second, and two replicas nap for 8 to 22 s, from 10 and 20 s.

| Seeds 3 to 11, one run each | Seconds of 80 in which some range has under three writers | Spans logged | Stuck for the last 20 s |
|---|---|--:|--:|
| Before | 47, 6, 10, 28, 56, 33, 50, 48, 9 | 233 | 4 |
| After | 2, 6, 8, 28, 25, 37, 21, 5, 11 | 5 | 0 |

**Not after a flagged lease.** Our first form counted those too. But such a set may lack a whole range, which it then logged by tags. `TestACutDoesNotEndAWaitWithLastCopies` stayed flagged in six seeds of eight, and passes in those six since. The table is of the first form.

The seconds that remain are want of upload: pulls are refused, and then end until the next poll. `TestAReplicaWithALeaseLogsOldRecordsThatItLackedByTheirTags` fails without the fix.

## A date for each stretch

A tag did not say where its entry lay, and a poll waited for its fetches. So one unfetched entry voided a partner's report for every stretch. And each new span voided the last report, even if the one before had been copied.

**Fix.** A tag comes with two bytes of its place. Polls no longer wait: a goroutine of its own fetches the arrears, those of the stretches that lack least first. Every unfetched tag and uncompared span keeps the date of its poll,
and a partner's answers of the last 7.5 s are kept. A stretch, or its roll call, goes by the last answer from before the first such date there. `model/copies.pml` checks that rule.
A tag that cannot be fetched, or too many, now has its own stretch compared, and not all.

**A wrong guess.** We expected that to cure the three naps. It changed nothing there. A trace of every poll and fetch showed four more causes.

| Cause | Fix |
|---|---|
| A replica that refused a poll as busy counted as silent. So 5 s after waking, the sleepers took the range for halted and joined, over 1,000 posts behind. That replaced three replicas that had leases. | For that decision a replica is silent only if it has not even refused for 4 s. |
| Every fellow compared with every sleeper, having dropped its cursor at the eviction. With 200 shards that each lacked their newest posts, one replica made 95 calls in 25 s and finished none of those comparisons. | A fellow keeps a bookmark, and reads the sleeper's log from there. |
| Standbys and sleepers fetched from the same share as the replicas, and took about 40% of it. | They ask as `needed` while two replicas say that they have no lease. |
| A list of 1,024 tags was refused by a peer that was short of upload, and was longer at the next beat. Two replicas did not hear each other for 25 s. | Such a peer lists 256. A refused fellow asks again after 0.3 s, and then less and less often. |

The story is the three naps, with posts that go on. Each row adds to those above it. There is one run for each of seeds 1 to 5.

| Change | Pending at 60 s | Saved from 40 to 60 s, of 1,200 |
|---|---|---|
| None | 2,452, 2,283, 1,078, 2,125, 1,731 | 0, 39, 1,305, 185, 755 |
| A date for each stretch | 2,332, 2,227, 2,323, 2,276, 2,181 | 0 on all |
| Standbys give way, bookmarks for whole partners, lists of 256 | 2,338, 2,103, 2,151, 2,099, 2,198 | 0 on all |
| Busy is not silent | 1,827, 865, 1,083, 1,078, 933 | 695, 1,258, 1,140, 1,237, 1,119 |
| Bookmarks with their own cursor, and refused polls repeated | 1,068, 886, 945, 863, 966 | 1,272, 874, 1,014, 1,465, 1,232 |

In the last row three replicas had leases at every sample, 5 s apart, on all seeds. The rows were not taken apart further, so we do not know what the third gains once the sleepers stay out.

**What failed.**
- Bookmarks that turned the partner's one cursor back. The busy stretch then waited 20 s for the log of a stretch beside it, which is the very fault.
- Bookmarks only for partners that were dropped. A sleeper that wakes is first polled for its vote alone, which lost its place.
- Pulling a sleeper's backlog like new posts, and holding comparisons back while a backlog is pulled. Neither changed anything.
- Not polling back at once when a partner that had refused polls us. That saved polls, but leases then came a beat late after a stall, which a test caught.

The last three rows also logged recent first copies by their tags. We left that out, since the test passes without it.

**In a storm** of 400 peers at ten times the load, in virtual time, one run each on one seed: both kept the promises. Flagged answers were 113 of 13,784, and 134 before. Posts had a p95 of 21 s in both. No range was stuck in either, so this says little of the large runs.

**Cost.** Two bytes for each tag in a poll, which made polls 13% larger in that storm. A sleeper stays out for as long as its range has no upload to spare, and standbys fall behind while two replicas catch up.

**Tests.** `TestOneUnfetchedPostLeavesAReplicaItsLeasesOnQuietRanges`, `TestAReplicaGetsLeasesWhileItIsAlwaysComparing`, `TestASleeperThatReturnsIsNotComparedByItsFellows` and `TestABusyRangeGoesOnSavingAfterThreeNaps`.

## What is left

Replicas that restart together have had no lease, so they still log a stream of undated records as spans. So does a flagged set. With three restarted in that story, and no forger, all six seeds recovered after 23 to 56 s. We have not rerun that since spans have dates.

The log is still one list. A replica that is far behind it has no new answer for any stretch until it has read to the end, which takes 11 bytes an entry.
