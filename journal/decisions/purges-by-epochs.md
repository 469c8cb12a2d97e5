# Purges that holders apply, by dates and epochs

## The problem

A purge deleted what its author's shard listed, and left a numbered cutoff that turned away pending posts
([that design](../replaced/purges-by-numbers.md)). The number that a post had heard of went with its write, and was
not stored. So a post that came by any other way had nothing to be judged by. Five expected failures showed that:

| How the post came | What happened |
|---|---|
| By repair, from a replica that was down during the purge | It showed. |
| By repair to one of its words, from a side that had retired the rest | It showed. |
| From its device, before such a side's cutoff was restored | It showed. |
| From a folder that did not know of its copy, in a cut | It was saved. |
| By restoring, after a cancelled purge whose cancel nobody had heard | It was lost. |

Restoring guessed from notes that each replica kept beside backdated posts, from notes of cancels, and from the order
in which things were restored. And only a device with the key could delete, since only it could sign a tombstone.

Beside that, a purge that was ordered offline had three bounds and a list of posts to ask about, and a purge that had
to wait stood in a line in which one could stand in for another.

## What a holder needs

It must be able to tell from two records that a post is deleted, and to prove that to the holders of the post's words
and to their readers, without the post's text.

| Option | Verdict |
|---|---|
| Sign the number into every post, as first planned | An id is a hash of what is signed. The same draft would have another id after each purge and on each device, so imports would make duplicates. A device that has not heard of a purge would have to sign every fresh post anew. |
| Sign it outside the id, so that a post has versions, and a later version beats a purge | Ids never change, and an export could restore them. But a tombstone would no longer be final. Readers drop a post on seeing its tombstone, so one liar could hide any post of anyone who had ever purged. |
| End with a list of spared ids | It does not cover what is imported later, and grows with the author's posts. |
| Have the purging device sweep again now and then | Nothing new is signed, but after `leave` there is no such device. |
| **Dates first, and an epoch only for a post that is dated before a purge** | Chosen. |

None but the last was built.

## The design

- A purge's cutoff says "posts dated before T with an epoch below E are deleted".
- A post's epoch is that of the last purge that covers its date. So a fresh post has none, needs no knowledge of any
  purge, and keeps the id that earlier releases gave it. A backdated draft has one live id on every device, since all
  its earlier ones are purged.
- The epoch can be read from the id. So the cutoff, followed by an id that is not signed, is a tombstone that anyone
  can check, and that is as final as any. Readers needed no change.
- A holder of the author's shard that has both puts that tombstone in the post's place. The duty that it then takes on
  is the old one of any delete. Restoring lost all its rules: it writes the post, and the shard deletes it or not.
- The cutoff is written after the sweep, and not before. A cancel then leaves no record, and holders do only the
  stragglers. An app, which may go at any moment, writes it first.
- A pending post still notes the last cutoff that it has heard of, and is held if there is a later one. Dates decide
  what is destroyed, and that caution only decides what is asked.

### The epoch in the id

An id has 12 bytes of the post's sum. References use the first eight of them and marks the last four, and both need
those to be random. A plain field in either place would have left three random bytes for posts of one microsecond, as
an import of bare dates makes them. So the last five bytes are the first five XOR the epoch.

- A post without an epoch seems to have one with odds of 2^-30, which is 0.14 posts in 150 million. The sweep goes by
  dates, so that post would also have to be a straggler to outlive a purge. No post is hidden by it. The first version
  used four bytes, which gave 35 such posts.
- A post with an epoch has 56 free bits in its id and 88 in its sum. Its author can make twins with one id in about
  2^28 hashes, and with one sum in 2^44. The id holds the author's own hash, so nobody can make another's. Twins let an
  author show one text under a word and another by its id, which she can also do by skipping her own shard. With one
  sum they get two posts through one slot, for hours of a graphics card.
- Epochs end at 1,023. Later purges still cover every post without an epoch.

## Starting only online

No clock can say which of another device's posts came after an offline order. The old design deleted the sure ones and
asked about the rest. Now such an order deletes nothing, and its confirm is a new order. That also ends the case in
which a snapshot ran an offline purge that had been cancelled. For one that had begun, no design can.

The first version called a peer offline after 1.75 s without an answer, and so held every purge on a link with round
trips of 2 s. It now adds what reads add for such a link. It also let each new request restart an order that had not
begun, so that a caller who polled without `until` kept it from ever beginning.

## Every identity counts as shared

A folder cannot know that it was copied, so the flag that spared a lone device some caution was a guess. Without it:

- A post that every shard has lost is held for its author's word. Before, it was put back on a lone device, which could
  undo a copy's delete, and lost in silence on a shared one.
- A post that was offline, or is backdated, waits while its author's shard is flagged. That ends with the flag: when
  the replicas return, after a day, or when an operator accepts the loss. A lasting mark of a loss holds nothing.
- Claims that came in a rush took a round trip more for everyone: 353 ms a post became 473. The gate now takes only
  claims from two peers for a race, and shared identities gain from that too.

## A thief's purge

An export could not undo one, since its ids stay deleted. An epoch would pass the purge, but not a thief's single
deletes. So `import --restore` moves each deleted post on by a microsecond until its id is free. That needs nothing of
the peer, and gives the same ids on every run. Replies still name the old ids.

## What it costs

These compare the commits before and after this change, [that of ids](ids-never-change.md) and
[that of deletes](finished-tombstones.md) together. All are in virtual time, and each is one run.

| From a client 45 ms from 20 members | Before | After |
|---|--:|--:|
| A post of six words, median of 20 | 352 ms | 353 ms |
| The same, one after another | 353 ms | 353 ms |
| A purge of 21 posts | 12.6 s | 13.2 s |

| `storm` on 400 peers, load 10, one minute, seed 1 | Before | After |
|---|--:|--:|
| Promises | kept | kept |
| Searches, p50 / p99 | 195 / 521 ms | 196 / 526 ms |
| Posts until saved, p50 / p95 | 778 / 16,928 ms | 770 / 18,920 ms |
| Flagged answers of 18,275, and those that lacked a due post | 92, 8 | 69, 17 |
| Mean upload for publishing | 150 kbit/s | 150 kbit/s |

That storm has no purges, and its authors were shared already. One seed cannot tell these tails from chance.

A purge cannot be cancelled in its last 10 s, when all that showed is gone anyway. A draft of a purged date needs one
read, to learn whether it is one of the deleted, and so gets a 503 offline. A post with an epoch gets another id if it
is exported to another network.

## A purge announces its epoch

Until its cutoff, other devices could not know of a purge. If its phone stopped halfway and a laptop then imported old
posts, those were `saved`, and the phone deleted them when it came back, however much later.

| Option | Verdict |
|---|---|
| List everything first, and ask about any post that turns up later | A post that another device had under way would hold nearly every busy author's purge. The list of 20,000 posts takes 640 kB. |
| Sign the time of making into a backdated post | The sweep could spare it, but the cutoff goes by ids alone, and would still delete it. |
| Refuse other devices' imports until the purge ends | A lost phone would bar them for good. |
| **Save the epoch before the first delete** | Chosen. |

We had rejected the last, because after a cancel a draft would have two live ids. But a draft with an epoch already
needed one read, for a deleted twin. The same read now finds a live one, and the draft keeps that id.

The announcement stops only a backdated post that has never been sent, so a cancelled purge holds no ordinary post that
was offline. One that was made before the purge began goes on, unless the same draft has since been published in the
new epoch, to which it then yields. An app's cannot be signed anew, and can be doubled so.

**Cost.** A purge's first delete comes a read, an admission and a write later. After a cancel, a draft of those dates
needs the network, as after a finished purge. A purge that begins while its shard is flagged announces the next epoch that
it can see, and is held if another purge turns out to have that.

**Wrong guesses.** That a purge under a flag could do without, if a restart held it: going offline has the same effect.
That whoever asks for a date's epoch wants it for signing: lists of mutes asked to learn whether their records were
purged, so after a cancel an unmute was `saved` and its key stayed public. And that it did not matter which of the two records a replica shows. The announcement has no number, so a
post that was held by it and confirmed was held again by the cutoff.

**Tests.** `TestAPurgeThatStoppedBeforeItsCutoffSparesALaterImport`, `TestAnImportThatIsRepeatedAfterACancelledPurgeMakesNoSecondPost`.
