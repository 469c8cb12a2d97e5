# A post's id never changes

## The problem

A post that was taken before its peer had heard the network's time was signed anew if its date proved wrong. It then
had two ids, and only that peer knew both. Each thing that names a post needed its own rule: replies, queries, live
searches, request ids, imports, snapshots, and deletes from other devices. Six bugs came of that, and one stayed open:
an app's delete of the first id left the post showing.

## Options

| Option | Verdict |
|---|---|
| Reply with a handle, and sign once the time is known | Dates are right and each post has one id. But a pending receipt has no `id` and no `time`, which breaks every program that reads them, and an offline reply cannot name its parent. |
| Leave the date out of the id | Shards are ordered and divided by it. |
| **Keep the id and the date, and hold a post whose date lies ahead** | Chosen. |

## The design

A post with a fast clock's date waits for that date, and is listed as held. A few seconds pass by themselves. For an
hour, its author can confirm it, which cancels it and makes another post. A post that a purge covers is treated alike.

The table of first ids stays, since stores have it. It now also leads from a confirmed post's receipt to the new one, so
a client that polls the receipt, or deletes by the id that it has, needs no change. Labels and queries no longer use it.

One case is signed anew without a question: a post that meets a purge before its request has been answered. Nobody has
its id then. The first version did that inside the outbox for dated drafts too. It thereby skipped the look for the draft's
earlier ids, so a device that had missed two purges brought back a post that the second had deleted. Such a draft is now
refused inside the peer, and made again from the start. On a slow link its id is out by then, and it is held.

## What it costs

A slow clock's offline post keeps an early date. It is at least the last time that the peer has heard, plus the time
since its start. So a device that was off for a day, and whose clock stood still, dates a post a day early.
A reply to a held post names a post that never appears, if its parent is confirmed. Another device's delete of a post
that is dated ahead stays pending until that date.

The dating of past moments went from the clock, with the system's uptime and boot id.
