# Checking an admission

Posts are now admitted at [gates](#gates). The sections before that one say how the checks came about, when an author's own replicas did the counting.

## The problem

No term shard sees all of an author's posts, so the author's own five replicas count them, and their
signatures let a post into the term shards. A term replica can verify the signatures, but it is far from the
author's shard and does not know who the replicas are. If it took any three keys, a client would sign its own
admissions: with the check taken out, the lab's modified client saves 24 posts of 24 at a rate of 4.

## Who signed: options, measured

- **Nearness.** A signer's place must lie within 20 mean gaps behind the author's shard. It asks nobody. With
  fewer gaps honest sets fail: the fifth replica is further than 20 once in 60,000 times (computed). Commit
  f628e1a has it.
- **Lookup, one yes.** The replica asks a contact whose table covers the author's shard whether the signers
  are among the first eight members there. One yes is enough.
- **Lookup, by majority.** The same, but two of three contacts must agree. A replica whose own table covers
  the shard and says no is overruled only by three of that shard's five.

Each is one run, in virtual time, of 463 timed publishes on the storm's links. All three have the same base,
the parent of f628e1a.

    murmur-lab run calm --mode virtual --peers 600 --load 1 --for 60s --set data=5 --set idle=0s --set cold=on

| | until saved: p50 | p95 | p99 | bytes a post, all peers | added |
|---|--:|--:|--:|--:|--:|
| nearness | 448 ms | 682 ms | 820 ms | 130 KB | nothing |
| lookup, one yes | 535 ms | 765 ms | 932 ms | 168 KB | 87 ms, 38 KB |
| **lookup, by majority** | 543 ms | 799 ms | 977 ms | 186 KB | 95 ms, 56 KB |

Every replica of every term asks, which is where the bytes go. At this size some replicas cover the author's
shard themselves and ask nobody, so a large network pays somewhat more.

## What it takes to cheat each

`BenchmarkFakeNearness`, in f628e1a, draws keys until three that are not members lie near an author's shard.
The counts are means of 20 trials. Each key also needs its proof of work, which is 16,384 tries, and times
are computed from the 14.5 µs that an ordinary try takes on one core; a purpose-built search is at least five
times as quick.

| storing peers | a given author: keys | tries | time | any author: keys | tries | time |
|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 139 | 2.3 million | 33 s | 32 | 0.5 million | 8 s |
| 200,000 | 24,000 | 390 million | 95 min | 1,600 | 26 million | 6 min |

A spammer does not care which identity is free of the rate, so every key is a candidate both as signer and as
author, and the right-hand columns apply. The cost grows only with the three-quarter power of the network's
size, is paid once, and needs no address and no running peer.

Nearness also fails where it matters most. In a public network a place follows from the address, and a
signature does not prove an address. It therefore works only in private networks.

One yes fell to a test at once. The client names any three accomplices as signers, and writes to one term
replica after another until one asks a hostile contact; repair then spreads the post. With three hostile
peers of 16, and none among the author's replicas, it saved 24 posts of 24. Checking a no with further
tables, meant to forgive stale ones, only gave the liar more chances. By majority it saves none.

## The choice

Lookup, by majority, because signers then have to be running members. Its round trip was more than the median
publish could spare under its aim of 400 ms, so the lookup then [ran beside the admission](publishing.md#hiding-the-lookup-of-the-signers):
a p50 of 362 to 386 ms among as many peers, with offers that are 14% of a post's bytes. It does not stop an attacker who has three members within
eight places of each other, or two of the three contacts that one term replica asks. [Threats](../../docs/operate/threats.md#what-it-costs)
prices the first.

## How many signatures

Three plain signatures look enough, because any two groups of three share a replica. But the shared one may
be the hostile one. It signs two posts for one slot, each with two of the four honest replicas, and the rate
is doubled. With two hostile replicas each of the three honest ones completes a group.

| rule | 1 hostile replica | 2 hostile replicas | 2 silent replicas |
|---|--:|--:|---|
| three plain signatures | 8 | 12 | saved |
| four plain signatures | at most 4 | at most 4 | stays pending |
| **four plain, or three checked** | at most 4 | at most 4 | saved |

The figures are posts saved at a rate of 4, in `TestAModifiedClientSavesNoMoreThanTheRate`, with the rule
changed. The last column is `TestTwoSilentReplicasStopNothing`.

Two groups of four share three replicas, so one is honest. Four cannot be the only rule, because a publish
must survive two crashes. So when only three answer, the client asks them again to *check*: each stores the
claim, shows it to its fellows, and signs only if none shows a rival within 400 ms or four round trips. Of two
rivals checked at once, at least one meets the other. The two kinds sign different messages and never add up.
Without the showing, two hostile replicas get 12 again.

The check rests on timing: an attacker who can also keep the honest replicas from hearing each other gets
up to three times the rate. It is the slow path because it costs a second round and the wait for the silent.

## A hole: free admissions

A post that the author's shard already held was admitted for free, so that a retry cost no second slot. But repair
checks no admissions. One hostile replica of the author's shard, or one standby, could hand its fellows any number of
signed posts, and each then earned three honest signatures. At 5% hostile peers that is three identities in ten. No test had
tried it; it came up while rereading the rules for another change.

| Remedy | Why not |
|---|---|
| Store the admission with the entry, and check it in repair | 400 bytes on seven peers for each post, and the signers of an old one are long gone. |
| Free only for a post that this replica took first-hand | After a restart of all, every pending post would take a second slot. |
| **Free only if the writer shows the former admission** | Kept. It is in the outbox already, and replicas remember departed neighbours for an hour. |

The same post from a second device has no former admission. The replicas then show that they hold it, and the device
asks its terms whether they do too. It takes a slot only if one does not.

## Races for a slot

Two claims on one slot that reach the five replicas in different orders leave neither with four signatures. The slot
cannot be given to either afterwards: a 3 to 2 split among honest replicas looks just like an admission made by two
honest and two hostile ones.

| Rule | Result |
|---|---|
| Every claim of a shared identity goes to the first replica first | Safe from races, but costs each such post a round trip. |
| Skip that for the period's first claim | At ten times the true rates most posts are not the first, so p50 stayed at 428 ms. |
| **Skip it unless another claim came in the last second** | 353 to 399 ms. Kept. |
| The losers of a race wait for the next period in the slot's place | Schedule 135: two posts of one microsecond were pending for a minute. Schedule 203: 11 refused early, because a loser had not heard that it held the slot. |
| **The losers take other slots, and replicas count records before they refuse** | Kept. Whoever finds the period full but a record short waits instead. |

The wrong guess was that the claimants had to find out who holds the slot, which lost packets make impossible. The replicas
can see the waste without them: if every slot is claimed by fewer records than the rate, some record has claimed two.

Schedule 203 later failed in another way, in nine runs of ten. Two records raced for the last slot, and replicas came to hold both claims. Each record then
found five others and was refused, so only four were accepted. We first blamed the writer, which forgot a signature once three replicas said *full*. That was a
real hole (8d4a800), but closing it changed nothing: the writers had never heard a signature. A trace of the rulings showed it. A replica now never says *full*
to a record that it counts. *Wait* has lost its proof with that, which gives a liar nothing, since signing the claim already kept a post pending.

## Gates

**Problem.** The ledger showed that admission was half of a post's cost: every replica of every term looked up the signers, offers hid that wait, and each
write carried four keys and four signatures. The aim was 70 kB and 270 packets. Two designs were built and measured, by the command in [performance](../../docs/verify/performance.md#without-faults).

| | kB a post | Packets | Saved p50 / p95, ms | A modified client's posts that got in, of 24 at a rate of 4 |
|---|--:|--:|--:|--:|
| Every replica looks up the signers (6d94f9a) | 203 | 903 | 381 / 686 | at most 4 |
| **Gates** (9346c83) | 88 | 299 | 348 / 556 | at most 4 |
| Spot checks (9a9c9cb) | 98 | 414 | 387 / 608 | up to 20 |

**Spot checks** send only the author's claim. Each replica refuses a slot that it has seen, and about nine a post ask the counting replicas whether it was granted; a failed
check makes that replica check all of the author's posts. It fell to `TestPostsWithNoWordInCommonGetNoFurther`, with no hostile peer and no admission at all. The design
assumes that a cheat writes to all 75 replicas, so that some check catches it. But one replica is enough, since repair spreads the post, and being caught by one costs nothing at the next.
Nor was it cheaper: a check is a lookup and five calls. Asking three would have saved about 3 kB. It was measured on top of the other savings below.

**Gates** put the claims at 256 fixed places, so that the signers are few enough to remember. What they cost:

- **A busier replica.** At 5,000 posts a second each gate's five take 20 claims a second, and 200 at ten times that (computed). The lab's networks are too small to show this.
  With 1,024 gates a replica would see each about seven times an hour, and look up one admission in eight.
- **A shared fate.** A gate that is flooded or hostile holds up one author in 256. The share of authors that chance puts behind three hostile replicas about doubles, since a post needs both sets.
- **A longer memory.** A list is kept for an hour. With the two minutes that a lookup allows, four admissions in five would still be looked up. [Threats](../../docs/operate/threats.md#what-it-costs) prices that.
- **Two places to ask.** Only the author's shard knows whether a record is held or superseded. All but a post that has just been made ask it first.

The lab starts its peers with lists of every age, as after hours of traffic, so 3.5% have lapsed. A peer that has just joined looks up each gate once, and churn adds more. A run of a minute shows neither.

An author's claims keep a position of their own within the gate's, so their format and their repair did not change. Holding a post at its author's shard no longer matters for a
free admission: a former one shows that it had a slot.

### Where the bytes went next

The third and fourth rows, and the next table, have `data=5`, in which many posts are their author's first and bring a card. Times in seconds are from a busy machine.

| Change | Gain | Price |
|---|---|---|
| Signers by four bytes, and half-aggregated signatures | 411 bytes of each write become 193 | Published, but not a standard. Verifying takes as long as for four: 121 µs against 130. [Since removed](../measurements/post-cost.md#plain-signatures) |
| Two contacts for a term, not three | About 9 kB (computed) | Two liars need not wait for a third, as with deletes before |
| A device tells its author's replicas that its delete is done, so that three need not repeat it | About 7 kB and 40 packets a write | Five small calls a delete |
| A write's resend timer allows for those queued before it | 4 kB and 14 packets | It assumes a link of 5 Mbit/s, so on a faster one a loss can wait 0.2 s longer |
| A replica that has the post takes it for another term by reference | On five peers, 140 Chinese characters in 0.4 s and 500 in 5.5 s, for 5.7 and 49 | Nothing is gained where each term has other replicas |

Writing to fewer replicas at first lost. The others then copy the post, which takes back half of the gain, and a slow replica costs a round trip. These were measured before the timer and the deletes were changed, but for the storm.

| Replicas written to at once | kB | Packets | Saved p50, calm, ms | In the storm, 400 peers |
|--:|--:|--:|--:|--:|
| **5** | 104 | 375 | 353 | 385 |
| 4 | 97 | 353 | 373 | 449 |
| 3 | 91 | 335 | 436 | |

The aim was missed by 18 kB and 29 packets. [The story goes on](../measurements/post-cost.md).

Searches sent 7% more bytes in the same run, with the same waits. Our guess is that writes no longer inflate the round trips by which they time their hedges.

## A post and its delete

Gates broke something that nobody had written down. While admission was at the author's shard, a post and its tombstone met there. A record of real processes under cuts
then showed deleted posts in unflagged answers, 11 to 18 s after the delete was saved. The post was pending on one device and the delete on another. The tombstone found no post, and so
was saved on the author's shard alone, while the post went to its terms. If its device then went away, it stayed. None of the lab's schedules deletes a pending post from a second device.

The first remedy was that of renames: every post went to its author's shard before its terms, and two quorums share a replica. That took the median from 365 to 458 ms, and it held only while
that shard kept its memory. Real processes then showed the same fault under a growing cut. `TestADeleteIsNotSavedWhileItsPostCanStillShow` makes it at will: the delete is saved, the seven holders
of the author's shard are cut off, and the post comes to the set that re-forms. Its word's answers have no flag, since nothing is wrong with that shard.

The mistake was to let one shard's word stand for others. A tombstone that lies only on the author's shard can be lost to a post, so either the post or the delete has to wait.

| Option | Verdict |
|---|---|
| Keep the delete pending while the author's shard is `partial` | It was already so. It does nothing for a delete that came first. |
| Hold back a post whose id is known while that shard is `partial` | The posts that are pending are just those whose shard was lost. They would wait for up to a day, and writes must resume. Not built. |
| Have the term's replicas flag or check such a post | A mark that repair must carry, or a lookup for each result. Not built. |
| The delete writes nothing, and asks until the post is there | Right and short, but the post shows for as long as the deleting device is off. Not built. |
| **The tombstone waits among the author's recalls, and the delete stays pending** | Kept (27cb00b). |

`saved` now means for a delete what it means for a post: every term has it. The recall still stops the post in all but such a cut, and then the delete finds the post and removes it.
Recalls have a shard of their own, since other devices take a tombstone among the author's posts for a finished delete. For the same reason a tombstone whose post that shard lacks goes there last.

With no promise resting on it, the post's extra round trip went. The median fell from 441 to 350 ms in the calm network of [the ledger](../../docs/verify/performance.md#without-faults), and in a storm of 600
peers from 521 to 424 ms. New posts and retries also became one path, since all that the new ones do early is to look up.

That first version wrote to all shards at once. A device that was lost while its author's shard was out of reach then left a post that no other device could delete. So the terms still wait, but for less: for one
replica there to have the post, or for the write to have left for one that answered an offer during the admission. That costs 0.8 kB and 2 ms. Only five replicas that fail in between can still leave such a post.
Its delete is then refused as not found, unless the peer has shown the post in a search, which gives it the terms.

The price of the recall is that a delete whose post never comes is pending until it is cancelled. It asks less and less often, down to once in ten minutes.

One case still rests on the author's shard. A delete that is repeated on another device finds only the tombstone, and asks the replicas whether they still owe it to some term. We first had it distrust a `partial` set,
but that kept the repeat of a finished delete pending for a day (schedule 119). The trouble was that four of the seven holders dropped the duty once the first three had taken it on. They now keep it until those have done it.
The repeat is then told `saved` too early only if a term has been unwritable, and the first device away, for so long that a whole quorum has come since the delete began. We have not seen that happen.
