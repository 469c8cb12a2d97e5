Replaced by [purges that holders apply, by dates and epochs](../decisions/purges-by-epochs.md), which keeps only the question about a pending post.

# Ordering purges and posts by numbers

## The problem

A purge must delete the posts from before it and spare those from after it, on every device of its author. Each
side of that comparison was a reading of a clock, corrected by rules: the uptime, the wall clock's present error,
the time for which a peer had held a post. Every rule mended one test and left its mirror image. Six known issues
were left, and each lost a post or showed a deleted one.

| Case | What the clocks did |
|---|---|
| A purge offline with a fast clock, put right before a reboot | Deleted a later post |
| A purge offline in a virtual machine that has just resumed | Spared an earlier post |
| A post offline, then a stop of the machine and a restart | Published it after a purge |
| A post offline after such a stop, with a purge during it | Dropped it |
| A post behind a cut that hides the cutoff | Published it, and deleted it after the cut |
| A backup from before a cancel | Published the cancelled post |

A device reads the same in the third case as in the fourth, and they demand opposite outcomes. So no rule can
decide both.

## Options

1. **More rules for clocks.** Ruled out by the above.
2. **Causal order alone.** An offline post and another device's purge are concurrent, so one side must always
   win. If the purge does, posts are lost. If the post does, deleted posts show.
3. **Refuse to post or purge offline.** It is right, but an outbox is the point of a phone.
4. **Causal order, and ask about what is concurrent.** Chosen. Restored deletes were already held like this.

## The design

- A cutoff has a number above all that its purge has found. A post notes the highest that its device had heard of
  by the end of its request. The author's shard refuses a post that has noted less, and the device holds it.
- A purge that reaches the author's shard during its request deletes all that it lists. One that had to wait
  deletes its own device's earlier posts, and others' from before it last heard the network's time. It asks about
  the rest, and is not `saved` until it is answered.
- A post that has been away is held while its author's shard is flagged, unless no other device can have the secret.
- A known copy of a folder holds all of its pending writes.
- Every post is saved on its author's shard before it goes to its terms. A folder does not know that it has been
  copied, so the probe that spared a lone device this round trip had to go.

A number is at least the time in microseconds. That decides nothing. It keeps the cutoffs of store version 3, which
hold a time there, in order with the new ones, and lifts a number above those that a shard may have lost.

## The date of an offline post

A post that was taken before the peer had heard the network's time kept a wrong clock's date, and waited for it if
it lay ahead. One cure is to keep a draft, and reply with a request id. That breaks every program that takes the
`id` of a pending receipt. So the post is signed at once, and signed anew if its date proves wrong by over 2 s. The
first id goes on naming it on that peer. A cutoff for the first id keeps a snapshot from publishing both.

## Faults of the first version

A replica skipped the cutoffs when a neighbour delivered the write, since a refusal would have counted against it.
A phone that had been offline appeals at once, so `TestAPostThatWasOnItsWayElsewhereDoesNotOutliveAPurge` showed its
post after the purge. A refusal that shows the cutoff now counts as service.

That version also held every post that had waited 5 s at a flagged shard. Three hostile replicas could then hold up
a post for a day, by being banned. A purge takes 10 s from its cutoff, so a post that calls at the shard more often
than that would have met it. Now only a post that has missed 10 s is held.

A third fault came to light later. A post had reached one replica, which was down during the purge, and spread it on
its return. Its device held it, and so left it showing. Deleting it could lose a post from after the purge that a stale
replica had taken. So the device deletes it and holds a copy: `TestAPostOnOneAbsentReplicaDoesNotOutliveAPurge`.

## What it costs

A question after a real race, even with right clocks. Of the tests of purges, 27 forbade that: they waited for an
empty outbox. Each now checks which write is held and why, and what shows before or after the answer.

One test of the clock is weaker. A slow clock that was put right between two offline starts reads like a stopped
machine, and the post now keeps its early date. It used to need both bounds, for the purge.

The hope was that the code would shrink. It grew by about 650 lines, with the API, the command and the page.

## What no design can do

- A volume's snapshot from before an offline cancel is, bit for bit, a device that never cancelled.
- A clock that was wrong in one offline run, and differently wrong in the next, leaves no trace of the true date.
