# Under load, a backlog outlasted the faults that began it

Fixed in virtual time. **The run of processes has not passed:** every try lacked processor time, and in each the backlog grew. **Found by** the project's own documents. A model-run check found the first four loops below, and runs with counters in virtual time the last two.

**How it showed.** `murmur-lab run faults --peers 200 --load 20 --for 10m` left a third of its posts pending, two minutes after the traffic.

**Cause.** Some twenty peers hold up to three times the mean range, or the commonest words. A fault pushes them over their budget, and six loops kept them there, or spread their trouble to all.

| Loop | Fix | Test, and its count before |
|---|---|---|
| The pause between retries was each record's, so a backlog kept every place busy. | It is the replica's, in [a window](backlog-drains-four-at-a-time.md). | `TestABacklogAsksSwampedReplicasNoMoreOftenThanOnePost`: 558 requests a minute, now at most 36 |
| Appeals were limited only for each writer, and made the neighbours short too. | A peer that is short delivers none, and a writer backs off from a neighbour that is busy. | `TestAPeerThatIsShortOfUploadDeliversNoAppeals`, and `TestAWriterLeavesBusyNeighboursAlone`: 972 a minute, now at most 96 |
| Newcomers' polls used up the share for upkeep. Large answers are refused first, and a refused poll's next answer is larger. Each refusal also drew a ping. | Newcomers' polls come out of a share for repair. What upkeep has no room for comes out of the share for storing, which then takes fewer writes. A refusal raises no suspicion. | `TestNewcomersPollsLeaveUpkeepItsShare`, and `TestSmallAnswersDoNotStarveALargeOneThatAnotherShareCanPayFor`: none of 20 answered |
| Every holder repeated a delete or rename that took over 2 s, and an excuse stopped none that had begun. | Duties go last, in places of their own, and stop when excused. | `TestADutyStopsOnceTheAuthorsDeviceHasDoneIt`: 175 requests, now none |
| A gate with no ration says so at once, so every pending post asked every 4 s. That took up to 100 kbit/s of the busiest peers' share for storing. | Admissions after the first yield like deliveries. | `TestABacklogAtAGateWithNoRationYieldsToStrain`: 1,225 claims in 30 s, now at most 100 |
| Answers to retries counted as strain. Seven short peers of 397 kept it at 0.33, so writers yielded while the mean peer sent 130 kbit/s. | They do not count. | `TestRetriesAtShortReplicasAreNoSampleOfTheNetwork` |

**Slow syncs** were a seventh loop. Two hundred processes on one disk sync in 45 ms, and a caller resent 30 ms after the round trip. So every write and its acknowledgement went twice,
and thrifty writes went to the spare replicas too. A writer now learns how long handlers take, from the calls that lost nothing: `TestSlowSyncsDoNotDoubleTheWrites`, with 100 resends in 100 writes before.

| kB a post, among 50 peers in virtual time that lose half | Syncs of 4 ms | 50 ms | 150 ms |
|---|--:|--:|--:|
| Before | 70 | 108 | 120 |
| A resend waits for four handlers in five | 69 | 85 | 95 |
| The spare replicas wait for them too | | | 90 |
| And a resend waits twice as long: chosen | 70 | 78 | 85 |

**Runs,** one of each, and without the fix for slow syncs unless they say so. Those in virtual time had the faults that the run of processes draws, and were stopped while the audit asked for receipts.

| Run | Result |
|---|---|
| 200 peers in virtual time, with the first four fixes | Promises kept. Every post was saved 110 s after the traffic. 95% were saved within 111 s. |
| The same with all six | Promises kept. Every post was saved 100 s after the traffic. 95% were saved within 39 s. |
| 100 processes that double under bad packets, on 15 cores, with folders on disk and in memory | No backlog: about 300 writes were pending at most. |
| 100 processes with all faults, on 11 shared cores | Starved, and so invalid. From the doubling on the backlog grew, to 6,000 when it was stopped. |
| The command itself, on 32 cores of which others used about nine | The 2,900 writes from the first kills did not drain, while the mean peer sent 500 kbit/s for posts. Stopped after four minutes, with 6,300 pending. |
| The same with the fix for slow syncs, while other work left its peers six cores | Starved, and so invalid. Stopped after four minutes. |
| The same on 20 cores of its own, without and with that fix | Both starved from the second minute. After three minutes 5,500 and 5,900 writes were pending, so the fix gains nothing once the processor is the limit. A profile of the peers was flat. |
| The command itself to its end, on 30 cores of an otherwise idle machine (9ac4a22) | Starved, and so invalid: 3.1% of packets waited 20 ms or more. After the doubling, 400 processes kept about 200 threads waiting for a core and 250 for the disk, also in the four minutes after the traffic. 12,415 of 24,598 posts were never seen saved. 7,919 answers lacked a due post, all under a flag. |
| `--peers 100 --for 5m` as processes on those 20 cores, with that fix | Promises kept in 47,356 answers, and not starved. The 1,000 writes from the first kills drained in 40 s. All 6,436 posts were saved, 95% within 47 s. |

**What is left.** The last minute of the drain is one range of over twice the mean width. Two of its replicas have no lease, and their answers to retries take the upload that their copying needs.
About 60 changes of profile stay pending, since their authors' shards are in doubt. A machine with no processor time left still collapses.

`TestKnownBugABacklogOutlastsItsFaultsUnderLoad` is still expected to fail. Its peers have 200 kbit/s, and its 800 writes now drain, but in about four minutes and not one:
for all that time the busiest peer sends at its full budget.

A later trace of every member's bytes, every 10 s, found no stuck range in that test. Faults follow each other for all of its 150 s, so 805 writes are pending at the heal. All 30 members have every lease 20 s later.
For about that long the writers are at their least pace, while repair marks the answers. They then save about nine posts a second, with most members near their whole budget, and one of them begins with 92 posts.
So it would take cheaper posts, or a quicker rise of the pace after a heal. Neither was tried.

We also looked for the outboxes that once stood still for a minute after cuts and a starved machine. Nine members posted and renamed through two cuts and a freeze of all for 20 s, in virtual time. On eight seeds their 163 or so pending writes were saved within 5 s of the heal.

**Failed attempts.**

- A writer that made no appeal for a trial's length after one went unanswered, or against a replica that is short. It failed 2 of 27 hostile cases, and three replicas could have stopped all appeals with a flag. So the one who says that it is busy is the neighbour.
- A neighbour that refused appeals only while its share for upkeep was short. That share has a high weight, so appeals and summonses still took 300 kbit/s of the busiest peers.
- Blaming a set as a whole, and not one replica that failed to serve, so that a window would not widen while its rounds still fail. A hundred writers at eight swamped replicas took 130 to 140 s, against 130.
- Taking a bare refusal for a sign of being swamped. Three hostile replicas then made a writer pause for up to 16 s, and one siege in 40 lasted over a minute.
- Allowing for slow handlers in pulls too. On a busy machine a lost pull then waited a second, and so did the lease behind it: up to 109 of 195 peers were catching up, against 58 before and 38 now. `TestALostPullIsRepeatedAtOnceHoweverSlowTheLastOnesWere`.
- Cutting a poll's answer to one packet. That ended the refusals, but the poller never caught up.

**Cost.** After swamped replicas recover, a writer may take up to 20 s to try them again. A delete whose device is gone waits behind its holders' own backlogs, for up to ten minutes.
A flood of polls can now use up the share for storing too, as a flood of offers always could. While most disks are slow, a lost write is repeated up to a second later. Newcomers wait longer on an arc that has no upload to spare.
