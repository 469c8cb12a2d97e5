# Places, upload and disk space are cheap to take

**Found by** the project's own documents. Still open.

## One tombstone in any number of shards: four fixes failed

**How it showed.** One slot stored the tombstone of no post in 100 of 100 shards.

**Cause.** A tombstone names no terms, so it fits any shard.

**Built and removed** (9c306e6). A term's replica that lacked the post asked for it, and took the tombstone only if the post had that term. That stopped the flood, and an independent, model-run test of the fixes found two worse bugs.
The delete of a cancelled post never ended, since its text is gone. And a delete or purge sent the text of a post that had never left the device to the replicas of all its terms.
A device of an earlier release could not answer either, so some of its deletes stayed pending.

**A second attempt** (f2d0645) claimed the slot for the tombstone and a list of its post's shards together, and sent that list in place of the text. The delete ended, and a slot bought no other shard.
But the list gives every replica hashes of all the post's words, which a dictionary reads, and replicas of the last release refuse its pass. A hash tree would hide the list and still be refused.

**A third attempt** (3716bbf) needed nothing of the writer. A replica let one admission bring a tombstone into 2,000 homes, more than any post has terms. But an admission is no secret, and does not name who may present it.
Another peer used one up on invented words, and then no replica took the author's own tombstone under the post's word. The bound was also each replica's, so five stored it in 10,000 shards.

**A fourth attempt** built that hash tree, since the wire may now change. A claim for a tombstone or profile named the root over up to 2,048 homes, and each write carried its path of 176 bytes.
Only the replicas' side and a hostile writer were built. The expected failures for tombstones and profiles passed, but only because their attackers did not know the tree. One that did, in one run among 12 members:

| The tombstone | Stored |
|---|--:|
| of no post, under words outside its tree | 0 of 20 |
| of no post, under invented words that it had put in its tree | 20 of 20 |
| of a saved post, with the free pass of its author's shard | 100 of 100 |

So a slot buys a bounded number of shards, but a flood needs no slot. A free pass cannot be tied to a tree either. The author's shard has erased the text, so it could check no root, and it must sign anew for each holder or device that finishes the delete with other words.
Signing only one root would let a stranger ask first, and keep the delete from its true words. This also showed that anybody can get that pass: `TestKnownBugAStrangerStoresAnothersTombstoneInAnyShards`.

**Keeping the pass from strangers** was weighed, and not built. The author's shard could sign only for the author's key, its gateway or a fellow holder. But the pass goes to every replica of every term, and any of those can present it elsewhere.
And a stranger gets the same from a post of its own, for an identity of 0.05 s. That would pass the test and stop nobody.

**No fix keeps every delete.** The delete of a cancelled post shows a replica a tombstone, a slot and a shard, and the text that would tie them together is gone. An invented one shows the same. Whichever a replica refuses may be the honest one.
Nor can it drop such a tombstone later, since a backup or a peer that was away may bring the post at any time.

A fix would not keep disks from filling either. One slot buys a post of 1,613 bytes under 501 terms, which is the room of some 6,000 tombstones, and an identity with 30 slots a minute costs 0.05 s.

Expected to fail: `TestKnownBugOneTombstoneIsStoredInAnyNumberOfShards`.

## A profile under any names: a fix failed

One slot stored a profile in the shards of names that it lacks, since a rename must reach the old ones.

**Built and not kept** (50eaf8e4). A replica took it there only over a version that it held. Then a rename that came before the old version left nothing behind, and the old name was found with no flag.
`TestARenameThatOvertakesItsOldVersionKeepsThatOut` shows that run, in which the replica sees just what an attacker would show it.
Expected to fail: `TestKnownBugOneSlotPutsAProfileUnderAnyNames`.

## A post in any children: a fix failed

One slot stored a post in children of its word to which no hand-over leads.

**Built and not kept** (afbd968e). A child's replica walked the hand-overs from the home, asking a quorum of each parent. That stopped it, and 67 other tests of hand-overs passed.
But a writer also follows one that a single slow replica has, which the walk missed, so an honest post was answered `pending`.
To wait for all five was not tried. Each silent replica on the way would then hold up writes and deletes, and a stranger's write would cost a survey.
Expected to fail: `TestKnownBugOneSlotPutsAPostInAnyChildren`.

## Many sockets of one host: fixed for reads

**How it showed.** Under 83 requests a second from 60 sockets of one address, a replica served 1 or 2 of another reader's 20.

**Cause.** Each socket counted as a light sender, and together they counted as a crowd, of which the other reader was taken to be a part.

**Fix.** The transport notes the hosts from which several sockets ask. Such a host adds to a shard's crowd as one sender does. Its senders must leave what the host has lately had, up to half of the share, and their own prices are scaled into the other half.
The reader now gets 20 of 20, in each of 40 runs. A host with one socket is treated just as before, so no figure of the lab changes.

**Not taken.** To count a host as one sender would let one socket starve all others behind its NAT, and a crowd there their lookups. To keep back more than half would do that to the lookups too, since the page that is just admitted then leaves less than they need.
Writes, repair and leases are left out, so that no post or delete is held up for its address.

**Cost.** 1 kB a peer. In the scheduler alone, with all readers on one host and 1.5 and 5 times the budget in pages, as many pages are served as before, and 99.6 and 98.9% of the lookups in place of all.

**Left.** A flood of 400-byte answers holds the share at its half. Another host then gets 36 of 40 pages of 4.5 kB, 23 of 5.5 kB and 1 of 6.5 kB. The share for crowds is two fifths as deep.

**Tests.** `TestManySocketsOfOneHostLeaveRoomForOthers`, `TestTheSendersOfOneHostLeaveRoomForAnother`, `TestAHostThatHasAPeerToItselfIsServedAsWell`, `TestAHostDoesNotCountAgainstWritesRepairOrLeases`.

## Many hosts: no fix

If each of the 60 has its own address and key, the replica serves 0 or 1 of the 20. Each flooder asks less often than that reader. They ask for several times the upload,
and readers need no account, so any rule that favours the one must favour a flooder in its place. The peer stays within its budget and says that it is busy.
Expected to fail: `TestKnownBugManySocketsKeepAPeerFromServingOthers`.

## Cheap places: no fix

Eight keys drawn against 20 members hold three of a word's five places on a private network. If a place followed from something that cannot be drawn again, somebody would have to hand that out, and there is no server.
A public network uses the subnet. On a private one the attacker may choose addresses too, and more work for a key slows members as much as it.
Expected to fail: `TestKnownBugAFewDrawsOfKeysBuyAQuorumOfAWord`.
