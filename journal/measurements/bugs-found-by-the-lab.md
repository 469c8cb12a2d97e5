# Bugs found by the lab

Each entry gives the symptom, the cause and the fix. A seed is that of `murmur-lab run schedule --seed S`, or of `run handover` where that is said. It fixes the
faults and not the order of goroutines, so the same seed can pass and fail.

## Wrong answers

**A split brain in `lease.Renew`** (found by the Spin model, before any run). A renewal could use a group that left out
the renewing peer, and then forget that peer's open sets. Another peer renewed a rival set on its old report, and both
sets saved writes and answered unflagged for good. It takes five peers to show. Such a
group now counts only after the peer's old reports have expired (`OWN_OPEN_LIST`).

**A rename saved without its old shards** (`run hostile --peers 240 --set hostile=0%`). A rename saved at 9.5 s was
missing from the old name's shards at 28 s, unflagged. The likely cause is that the author's read of its current profile
timed out under load, so it knew of no old name. The author's replicas now return the profile that they hold with their
signature, and the rename must reach its shards before it is saved (eaf4306).

**An earlier name outlived a saved rename** (`run hot --peers 2000 --load 3`, 2 answers of 52,053). Twelve seconds after
a rename was saved, the name of an update made 6 s before it was still found. Updates went to all their shards at once,
and only the author's replicas, in the background, cleared a name that the later device had never seen. We infer that
they were late, being overloaded. An update now goes to the author's shard first and is told which version it met there,
so its own device clears the name before it reports `saved` (923a34e). That left one window: a rename that was still pending had
not cleared its predecessor's name, and a third update that was saved meanwhile did not know that name. The author's replicas
now name every version that they have yet to clear, and the later update clears those too (c40e8c9).

**A hand-over that one honest replica made hid posts** (found while its rules were put into the model; 60 hand-over schedules had not shown it).
Replicas decide on their own, so one can hold a wider range or more lanes than its fellows. They never copied it, since nobody should rely on
less than a quorum. But two hostile replicas can make up that quorum for a writer, and deny it to readers. The post was then saved in a child
that a reader who missed the one honest holder never read, with no flag (`TestAHandoverThatOneHonestReplicaMadeHidesNothing`).

| Option | Verdict |
|---|---|
| Writers wait for four replicas | No write with two down. Not built. |
| Copy every hand-over, as a post is copied | One hostile replica could give any term 256 lanes. Two doing so had [made every search time out](../decisions/hot-terms.md#who-may-hand-a-range-over). |
| Copy one whose child holds records | Anyone can write to a child, and 256 lanes must be asked. Not built. |
| Copy one that the replica's own records make credible, with a ration for each fellow | Kept. |

The price is that one hostile replica can now give a term that has flared 16 lanes, or split a nearly full shard, about once a minute. Two gaps are left. An honest
replica's lone jump to 64 lanes or more is copied only while its fellows see that heat themselves. And two hostile replicas can force an invented
hand-over on honest ones while a third is away for 4 s, and then hide posts from that third; that takes three faults in one set.

**Two contacts invented an outline** (`TestTwoContactsCannotInventAnOutline`). They said that a quiet term was crowded and that its home held
nothing, so readers skipped the home and answered with no flag. Two outlines no longer suffice if another contact sees no crowd (372a9a9).

**One relay left an answer without responders** (seen in hand-over seed 35, with more hostile relays than a reader can bear; `TestARelayCannotLeaveAnAnswerWithoutItsResponders`).
A page of new posts is taken from a single relay, and so was its list of the replicas that had answered. With that list emptied, 85 of 250 whole answers named
no replica. Such a page no longer stands alone.

**Newcomers were whole on one side of a split** (seed 152; seen in the logs, with no wrong answer recorded). Peers that
joined just after a cut borrowed a standing from before it, and took their side for the whole network. A peer now goes
back to borrowing when a third of those it asks have found a split. A split also used to end after 15 s without a change
of view, merged or not. It now waits for the other side's members and data.

## Writes that never resumed

**One replica's hand-over stopped a shard's writes** (hand-over seed 126, in 1 run of 6; `TestAHandoverThatOneReplicaIsLeftWithStopsNoWrite`). A restarted replica needed two
inventors' reports for its lease, and so copied what they offered. Its two honest fellows had leases and did not. It then redirected every write in that range to a
child that no writer would follow to, and the other two were no quorum. A writer that finds the replicas divided for two rounds now has them store the record
anyway, which is safe because readers read the parent too. Marking such a hand-over as second-hand, shown to readers but never to writers, would also close the gap
that is left above. It needs a flag on disk, in repair and on pages, and was not built.

**Inventors kept a restarted replica from its lease** (probably the cause in another of those 6 runs; `TestEverNewInventionsKeepNoReplicaFromItsLease`). Each offered hand-over held its sender's
report back for 4 s, and a new one came with every poll. Since the reports were there, the set never re-formed either. All of a stretch's offers are now settled once one is overdue.

That was not all (hand-over seed 366, in 3 runs of 6; `TestEndlessCopiesKeepNoRestartedReplicaWaitingForEver`). Offers were settled only when no copy was under way, and a restarted replica waited for copies
without limit, so a fellow that always had more to compare stopped both. Offers are now settled as soon as their senders would make up a quorum. A restarted replica that has waited 50 s for copies goes on to re-form the set.

**One replica kept a post pending** (`TestOneReplicaCannotKeepAPostPendingBySayingThatItIsHeld`). Once a stalled post's admission had lapsed, one of its
author's replicas kept saying that it held the post, and the writer never asked for a new slot (372a9a9).

**A replica at two addresses crashed a writer** (`TestAReplicaAtTwoAddressesHoldsNoWriteUp`). It asked for the record and named itself at a second address,
so the writer went on to send the record before it had an admission. The second address now gets only another offer (372a9a9).

**A healed split emptied the ring** (seeds 1, 152, 158, 472). Each side had evicted the other. A peer that learnt of its
eviction within 30 s of a restart or lapse dropped out to catch up, and after a loss of power that was every peer. Its
own side went on naming it, so no two peers named the same set. When the split ended, the other side's old votes counted,
and views fell to one member of 30. Members of a split now refute, a vote needs a probe of one's own, and a peer that has
dropped out says so (3ac3369).

**Our first fix for the newcomers made it worse.** It sent a peer back to borrowing whenever most others reported a split.
Peers that were healing reported that too, so they kept each other split until all were borrowers and every lease ran
out. That failed 23 of 375 schedules. A status now says whether a split was found, borrowed or is healing.

**Polls starved the repair that they waited for** (seed 1). After a cut in halves a poll's reply listed up to 66 KB of
repeated sets. Polls are never held back, so they took the upload budget from repair. Reports now list each peer once,
and extra polls stop when upload is short (e12c3c2).

**Re-forming waited for every copy** (seeds 23, 152). It waited until no neighbour had anything left to copy, although
those copies could give no quorum, and every reply to a poll searched the open sets again, which took 38% of the CPU of
seed 152. Re-forming no longer waits, a stuck stretch is tried twice a second, and one question compares a whole span.
Seed 1 went from over 100 s of CPU to 22 s. Seeds 23 and 524 still take over a minute: twenty or more
newcomers copy their shards while a split heals, and pending writes are retried.

**A borrower never evicted anyone** (seed 844). A vote needs proof that the wider network has answered, and a borrowed
standing did not count. So one peer kept four dead members for 30 minutes, and they kept it a borrower.

**Survivors waited for a set that needed them** (seeds 844, 952). Three members were left, and the others could not catch
up from them, so writes were saved on sets of three or four. A peer that is stuck now joins a set that is short of five.

**Full outboxes kept a network down** (`run faults --peers 200 --load 20 --for 10m`, processes). After all peers lost power
and half returned late, peers had some 100 pending writes each, sent over 3 Mbit/s of publish traffic, and ended cut off. Retried
admissions and their lookups were not paced. They now are, and a peer that is cut off retries one at a time (923a34e). That
is not the cure: the same run still sends as much and still fails, while the lab's faults at a fortieth of the load pass in
virtual time. The next thing to try is to hold a peer's own `Publish` calls to the budget in the transport.

## Needless flags and refusals

**False marks hid posts while a set was in doubt** (hand-over seed 270, the one failure of 300; `TestFalseMarksHideNothingWhileASetIsInDoubt`). One of the audit's flagged pages lacked three posts. A result that a page marks as
deleted is left out until a sure quorum has shown no proof, and a re-formed set is not sure for a day. Reruns showed results being left out in this way, though not those three. An answer that is
flagged anyway now makes do with a doubtful quorum. With that term read 40 times over in the audit, 4 pages in three runs also ran out of time, and lacked posts under their flags.

**Proofs were asked of every lane** (hand-over seed 179, the one failure of 200; `TestProofsAreAskedOnlyOfTheLanesThatCanHoldThem`). False marks put some results of an audit's page in dispute. The reader then
asked all 20 lanes about all of them, padded for full pages, and its own requests delayed the last replies from 180 ms to over 530. Time ran out, and the disputed posts were left out under a flag.
A shard is now asked only about the ids that it can hold, with padding for those, and not at all if there are none.

**Forced inventions scatter a shard for good** (hand-over seed 126, in 1 run of 2 once the two faults above were fixed; **not fixed**). While a third replica was down, two inventors
made the honest two copy some hundred hand-overs of one microsecond each. Searches for that word then read about eleven of the empty children before they ran out of time, and 31 of the
audit's answers lacked a post, under a flag. The two honest replicas cannot tell this from a true hand-over whose third holder has crashed, and to pass that over would lose posts. Asking
whether the children hold anything would stop the lab's inventors, but not ones that spend a post on each. The schedules keep this case, as one beyond the promise: a silent
gap or a stuck write still fails it. Reading empty children more widely would shorten it, and was not tried.

**A tombstone was delivered for ever** (most hand-over seeds with `resurrect`; seen only as outboxes that never emptied). Each time that a hostile replica offered a deleted post again,
the author's first three replicas wrote its tombstone to all of its terms. They now remember the last 1,024 that they have delivered.

**A stale view kept a range partial** (`TestLosingThreeReplicasFlagsAnswersUntilTheyReturn`, in about one run of six).
A restarted peer's saved view was older than its table of sets. It named sets that nobody could witness any more, so the
mark stayed although all five replicas were back. A peer without standing now names no new sets.

**Split votes burnt slots of the rate** (`--set burst=on`). Claims from several devices reached the replicas in different
orders, and a fresh identity saved 28 of its 30 posts. A shared identity's claim now goes to one replica first (6bcfc03).
At 19 to 25% loss, or with replicas down, that one is often late and slots were still lost (seeds 623, 632, 728, 828). A
write that spoils a slot now stays pending for the next period, so no other is refused early (ba63a63).

That did not close it. Seed 828 still failed 5 of 40 runs: two claims each reached one replica, and both moved on. We
guessed at lost replies, and counting them as signatures did not help (11 of 100). Counting replicas that find the slot
vacant after a signature left 3 of 100. The claimants cannot find out who holds a slot when packets are lost, but the replicas can
see the waste. Losers now take other slots, and replicas [count records, not slots](../decisions/admission.md#races-for-a-slot), before they refuse (4847d95).

**A proposed set came back from a restart as a real one.** The table was saved with the proposal in it, so a set that nobody else had heard of could stay owed, and its range flagged.
Only the set before a proposal is saved now (372a9a9).

**A network founded on a reserved address took no storing peers.** A founder with such an address on any interface made a public network, in which
none of its joiners on the same LAN could store. Reserved blocks now count as private (06aa356).

**A search for people failed on a full or slow disk** (seeds 13, 27). The newest profile shown must be on disk first, and
the failed write became the search's error. It now gives an answer (a27077c).

**A full disk kept its place.** The replica answered heartbeats, so nobody evicted it, and its sets ran on four. It now
resigns, and returns when it can copy again.

**Traffic began on a network of four** (seeds 274, 281, 288). A joiner said that it was ready 4.5 s after its start,
even while it waited for its turn. While the network has under five members it now waits until it stores, up to 30 s.

**Three peers that were cut off voted out all the others** (seed 29, about one run in six). They were healing from an earlier split, and borrowed
their standing from each other. That counted as an answer from the wider network. A borrowed standing now counts only once its lenders' leases have run out.

## Joining at once

There were two kinds of turn: one from the seed, and one from the joiner's successor. These are single runs of 200
processes started at once with `--work 0`, on two cores of a busy machine.

| Turns from | Until all store | CPU | False "replicas lost" |
|---|--:|--:|--:|
| both (3ac3369) | 52 s | 58 s | 0 |
| the seed (kept) | 33 s | 40 s | 0 |
| the successor | none after 88 s | 172 s | 133 |

## Bugs in the lab itself

- With every peer down, a newcomer was given the founder's address even if the founder was gone for good (seeds 158, 245).
- Two peer processes could be given one port. The second failed to bind it, and the relay then dropped the first one's packets, so calm runs failed.
- The hand-over schedules' hostile replicas at first lied as relays too. That made eight hostile relays of 40, three of them met in one search, and it lacked a post (seed 35). Each now lies in one role.
- Their faults could take the network down for the whole surge, so that no term got lanes (seed 57). Faults now wait until both kinds of hand-over have begun.
- The checker had a rule for deletes that are still pending in the audit, but the audit never sent one. It now repeats those that were not saved.
- The checker demanded five replicas in any run that started with 20 peers, also when four were left (seed 118).
- The lab expected writes of survivors that were rightly cut off (seed 149). It counted among the baseline two peers that had been evicted while they were away, and one that had
  started 1.4 s before the loss. That gave just over 40%, where most peers had 12 of 31 or 32. It now follows absences and the time that joining takes, and where those leave a doubt, grants the day only to survivors that did stop.
  Letting the peers count such members instead would let a side go on with less than 40% of the baseline. That margin over 28% is needed, since baselines in that run ranged from 25 to 33.
  Of the 45 schedules in 1,000 that lose most peers, the old and the new reckoning gave the same verdict in one run of each. A baseline within a peer of 40% can still be misjudged.

## What the hand-over schedules can see

Bugs were planted one at a time, and each run on a few seeds.

| Planted bug | Seeds that failed |
|---|---|
| A reader follows only the hand-overs that every page shows | 1 of 3 with hostile replicas |
| One relay's page is enough | 2 of 2 with hostile relays |
| A reader skips a rival with more lanes | 2 of 2 |
| A record is dropped although its move failed | 0 of 4, since any of seven holders can make up for the rest. So `kill-child` was added: 1 of 3. |
| A tombstone is dropped and not moved | 0 of 2. It shows only if the post moves while its tombstone is on the way. |

No schedule splits a child again, an author's shard or a username prefix.

## Found by running the 1,000 schedules again

The order of goroutines differs from run to run, and any change moves every packet. So each full run of the same seeds has met something new.

| Seed | Finding | Cause |
|--:|---|---|
| 203 | Refused under the rate | [Two racers for a slot refused each other](../decisions/admission.md#races-for-a-slot). |
| 592 | Writes did not resume | [Dead members outlived the day of a split](../decisions/standing.md). |
| 565 | A refused post appeared | It was pending when its peer's disk was copied, was refused later, and was published when the copy was restored. A post that is found in the outbox at a start is now never refused, so both histories agree. A snapshot of a running peer can still do this. |

## Found by a second harness

Three replicas that were restored together lost posts without a flag. [Old disks](../decisions/old-disks.md) tells of the fix.

It also found that **a profile could vanish.** When a newer version could not be synced in time, the answer left out the version that had been shown before. That one is now shown, under a flag.

## Found by fresh seeds

| Run | Finding | Cause and remedy |
|---|---|---|
| Storm 301, delays doubled | A post stayed pending for ever. | Its author had two hostile replicas, and its writer a round trip of 400 ms. Each round spent its 2.5 s finding that no fourth signature would come. The next round now asks for checked ones at once. |
| Storm 303 at 10x | A whole answer named no responders. | A lone relay had to name them, but a quorum of relays did not. A test gave the same answer, and the rule now covers both. |
| Hand-over 139 | A page of 100 ran out of time in the audit. | Rival hand-overs left 40 lanes under it, read eight at a time. See below. |
| Schedule 149 | Writes did not resume, in 2 of 80 reruns. | The peers were right, and [the lab had the baseline wrong](#bugs-in-the-lab-itself). |

Seed 139 passed 6 of 6 runs at 9c0307c, and terms now go from 4 to 16 lanes sooner. Our first guesses were a shorter deadline, delegated searches and less padding; it failed without each.

| Lanes read at once | Seed 139 failed | Seeds 149 and 179 failed |
|---|--:|--:|
| Eight | 5 of 13 | 0 of 16 |
| Twice as many as have been read | 3 of 8 | |
| All, once four have not settled the page | 3 of 28 | |
| The same, with a third of a page from each (6673a2a) | 1 of 31 | 4 of 16 |
| Sixteen, with a third of a page from each | 5 of 16 | 1 of 32 |
| **One range's, with its share from each** | 0 of 20 | 0 of 40 |

Wider waves alone only moved the failure, probably because they spend the upload of a small network's replicas. [The last row](../decisions/hot-terms.md#a-page-across-many-lanes) is kept.

## A deleted post in a page of proofs

Hand-over seeds 10 and 14 brought deleted posts back. We first suspected a stale copy in a parent shard, and then the bounds of the second read. A trace showed that the post had not been
in the first answer at all. A read for proofs names the records in doubt, and honest replicas leave out the rest, tombstones too. One liar added another post, and nothing displaced it.
A reader now takes from such a page only what it asked for.

## Late answers, once more

At 005b772 each of three storms at 10x had one answer over 2 s, and the faults run had 18. A strained search without a sure page now ends at 1.15 s, and strain is judged then and not at its start.
The storms then had none. The faults run had 27: its restarting peers lose up to a second to the scheduler, which no deadline absorbs. That run had passed at aba78a7, with the machine 62% used against 71% now,
and a median to save of 9 s against 25. Those peers had no upload budget, by a mistake of the lab's. [With one](../decisions/slow-disks.md), the run showed other faults.

Cutting every strained search at 1.15 s (a20ae01) was needlessly harsh on those that were making headway, and they have their 1.45 s back.
