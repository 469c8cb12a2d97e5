# Refused at once or never

## The problem

With one of three peers off, a member wrote 45 posts at under 24 a minute, where the rate is 30. Each was answered `pending`. When the peer came back, all 45
asked for a slot in one period, and 15 were refused for good. Two more faults had the same root, that `pending` was no promise: a delete gave up after a minute
if its post had not come, and a copy of a running peer's folder could publish a post that had since been refused.

## Who may refuse

| Option | Verdict |
|---|---|
| Never refuse: queue everything | A script would fill the outbox with hours of posts, and promise 5 asks for a refusal. |
| Refuse when the device holds all of the period's slots | Offline, the backlog holds them. By count, the second minute would accept 6 of the member's 24. |
| **Refuse when the device has accepted the rate in this period, or the replicas say so within 2 s** | Kept. All 45 are saved, over two periods. |

A post that names its time may be one that the network already has, from an import on another device. That costs no slot, so over the count it is still
offered, and is refused only if it is not admitted within the 2 s. The count of saved posts is not stored. After a restart an offline device may thus accept one more
period's worth, which waits its turn.

The device also refused once it had tried every slot and the replicas showed room, since its own posts were about to fill that. But at a rationed gate a few pending posts try every slot, and real processes in a split
then refused a member's fourth post at a rate of ten. Now only its count or the replicas' word refuses (1463afd), and never a delete.

## Where a refusable write lives

| Option | Verdict |
|---|---|
| On disk from the start, as before | A copy taken in those 2 s holds a post that is then refused. |
| On disk with a mark, cleared when it is promised, and marked ones dropped at start | Right, but it writes what nobody will read. Not built. |
| **In memory, until it is admitted or its caller is told `pending`** | Kept. A post takes two syncs on its device where it took three. |

The price is that a full disk is found out after the admission, and has then cost a slot. A crash in the 2 s loses a write whose caller has heard nothing.

## A delete that overtakes its post

| Option | Verdict |
|---|---|
| Ask for a minute | The fault. |
| Ask for ever | The post shows until the next try, and for good if the deleting device stays off. A client pays for the asking. Not built. |
| Sign any tombstone for free | An author could fill shards. |
| **The tombstone takes a slot** | Kept. It costs what the post would have, and the post then meets it at its admission. It was at first [called saved too early](admission.md#a-post-and-its-delete). |

We first used the slot only for another device's post. But a post that is deleted before it has left its device may be in a backup too, so that delete takes one as well.
A cancel does not: it is for when there is no network.

## Retries

A request id maps to the post that it made, in the same commit as the post. Having the caller send `time` would need no state, but its clock is not the network's,
and a time ahead is refused. An entry is 72 bytes, far less than the post's receipt, so entries never expire.
