# Lists of mutes are an observed-remove set

**The problem.** Sixteen keys shared a post, so an unmute had to post the other fifteen again. A copy that crossed another unmute, or a withdrawal, listed keys that had been taken off.
[Batches, notes and holds](../replaced/copies-relist-unmuted-keys.md) caught one order of events after another, and two expected failures were left. One could not be fixed in that design: with an app's key, no signed record had only the right keys.
An app's part that was confirmed after a withdrawal was also lost again. Follows will need the same structure.

[Sets of keys](../../docs/design/sets.md) has the design that was chosen.

## One record a key, and the rate

With a post for each key, an unmute is a tombstone, and nothing is ever posted twice. What stands against that is the rate, and the cost of a read.

| Option | Verdict |
|---|---|
| A post for each key, and wait | Built, by switching packs off. 1,000 keys take 37 minutes of the default rate (computed), and a follower reads about ten times the bytes. |
| One slot admits a batch of records, by a hash over them | Not built. It changes claims, passes and the outbox, and breaks the promise on posts a period. An app would have to sign a batch at once. Reads cost as much as above. |
| Parts as before, and a record that removes one key | Not built. The unmuted key stays readable in its part for ever, and programs that read parts would still hide it. |
| Copies as before, with readers taking their intersection | Not built. It is the smallest change. But after a crossing the unmuted keys stay readable, and each emptied part leaves a record for ever. |
| **Packs that stand for entries with fixed ids** | Chosen. |

Stored lists had to be changeable, so a part of 16 keys had to be split safely in any case. Two devices that split it at once each post the key that the other removes. That is harmless only if both make the same posts, so that a tombstone beats the other's entry.
Once that exists, packing new keys costs four lines. Only full packs are made, so a short list, or one that grows slowly, has a record for each key.

Splitting a pack in halves would take 8 slots for its first unmute and not 16, but four rounds. It was not built.

## Timings

Seven storing processes and a client on loopback and two cores, with no rate to speak of. The machine was busy with other work. The three builds ran in turn, three times each. Times are the command's, in ms, lowest to highest.

| | Before (4df89760) | A post for each key | With packs |
|---|--:|--:|--:|
| 5 keys: publish | 43 to 56 | 85 to 109 | 77 to 94 |
| unmute one | 36 to 48 | 37 to 46 | 42 to 53 |
| withdraw | 24 to 30 | 73 to 81 | 75 to 98 |
| 1,000 keys: publish | 665 to 2,309 | 14,979 to 15,882 | 706 to 978 |
| follow | 32 to 53 | 335 to 353 | 39 to 50 |
| kB that all peers send for that | 61 to 201 | 1,046 to 1,145 | 62 to 189 |
| unmute one | 82 to 492 | 379 to 524 | 378 to 743 |
| withdraw | 958 to 1,375 | 21,158 to 29,161 | 1,265 to 1,811 |

The old release's unmute of a long list failed in two of four tries, once with "keys have been taken off the list" though no other device wrote.
The middle column is also what a list of 1,000 costs that was published a few keys at a time.

At the default rate, in one run, 1,000 keys took 91 s to publish. An unmute from a pack right after that took 56 s, since it waited for the next period, and the withdrawal 2 s.

| One run each, publish / withdraw, ms | 5 keys | 1,000 keys |
|---|--:|--:|
| HTTP | 53 / 49 | 672 / 1,083 |
| `WithSigner`, through `--key` | 279 / 84 | 996 / 1,159 |
| The page, on another network | 348 / 227 | 1,725 / 1,942 |
| The JavaScript module | 330 / 130 | 61,051 / 53,201 |

A gateway lets a caller make one write a second, which is the module's minute. It read the long list in 112 ms.

## Withdrawals

| Option | Verdict |
|---|---|
| A note among the recalls, dated, as before | It rests on clocks, so a pending record could only be held and its member asked. The answer then needed a note of its own, which an app cannot sign. |
| A first post that all records name, deleted to withdraw | It leaves nothing behind, but stored lists have no such post. |
| **An epoch in each record** | Chosen. A change reads before it writes, so a record of an earlier epoch was surely made before its device knew of the withdrawal. It is dropped, and nobody is asked. |

The aim was to need no hook in the publisher. One stayed: readers ignore a void record, but its keys would be readable, so a pending record looks for a withdrawal before it is sent.

## Who plans

An app used to need all the rules, and so did its peer, for pending copies. Now the peer plans every change and hands an app the writes to sign. Only the JavaScript module has the rules again, since a gateway keeps no mutes and is not trusted. A sample that both sides' tests share holds them to the same entries.

Set records are left out of feeds by the replicas, not by the reader. A reader that dropped them would give short, flagged pages below a long list.

## Wrong guesses

- **The hook was first where a write is committed.** A delivery retries for as long as its admission lasts, so a phone that was offline for ten seconds sent its keys without passing there again. The old hook was in the same place. It is now before each try.
- **A pack and its unmuted key's entry were first deleted in one step.** If only the entry's delete got through, the pack still listed the key. Muting it again then posted nothing, and the next unpacking lost it.
- **A write was first forgotten once one read had shown it.** In a timed run a follower got 983 of 999 keys, some five seconds after 70 posts had come within a second. The old release gave 615 once. Whole answers may lack posts of the last 10 s, which is the likely cause, though six more runs did not show it again. An unmute at that moment would have missed its key, so a peer now adds its own writes to each read for 10 s.
- **A delete that failed with "no such post"** was taken for one that had overtaken its post, and got a fix whose test passed without it. The cause was a peer that was stopping, whose closed store gave a zero id.
- **The tag first hashed all of a pack's signed bytes.** One byte of those, the text rules, can differ between two holders of one post.

## What it costs

The first unmute from a pack takes 16 slots and not one, and cannot be left to the outbox. A withdrawal takes a slot and leaves a record. Up to 15 keys of a publishing take a slot each.
The code is hardly smaller: about 1,090 lines of Go in place of 1,200, of which the rules are 330, and 230 new ones of JavaScript. The rest reads around pending and recent writes, and orders a peer's changes.
An app that composes its own parts must change: they count for nothing after a withdrawal. To let them count always would let a stored part that is being withdrawn be unpacked into the new epoch.

## What is left

A pending withdrawal ends what another device publishes before it arrives. A peer with the secret then deletes those records, but an app's stay readable until its next change: `TestKnownBugAnAppsPendingWithdrawalLeavesLaterRecordsReadable`.
Dropping the withdrawal in that case was rejected. It cannot tell a later publishing from an earlier one that was pending too, so a list could outlive its withdrawal for followers as well. Only replicas that applied epochs themselves could close this, and they have no tombstone to put in such a record's place:

| Option | Result |
|---|---|
| Holders erase void records (35 lines) | Built, and failed. An erased record looks like a lost one, so a delete that crosses the withdrawal finds no post and stays pending for good. Both property tests of lists failed so. Without those deletes, one replica with an old disk shows the keys again. |
| The id names the set and its epoch, as it names a purge's epoch | Not built. With 20 more of that field's 40 bits in use, a withdrawal would delete about one ordinary post in 250,000 (computed). |
| A tombstone that follows from the withdrawal and the record's labels | Not built. An id hashes labels and keys together, so the proof would have to show the keys. It takes another hash for set records, and a draft has one id in every release. |

Three more cures were weighed when [removals](../bugs/writes/unfollow-loses-to-earlier-follow.md) were built. None was built:

| Option | Why not |
|---|---|
| Holders keep void records, and leave them out of their pages | Devices find what to delete by those pages, so nothing would ever be deleted. A fetch by id, and every holder, would still have the keys. |
| A withdrawal's peer reads the list for as long as it names a gap | An accepted gap may never end, so an idle phone would never be silent. It would not outlast a restart, or help an app. |
| Hold the pending keys that a withdrawal ends | A confirm would have to sign them in the new epoch, which is what a new publishing does. The withdrawal is the later request, and the mutes stay on their peer. |

**Tests.** `TestCrossingChangesLoseNoKeyAndBringNoneBack` runs the pure rules. Of its 60 seeds, 57 fail if entries get fresh ids, 42 if a pack goes before its entries are saved, and 20 if readers ignore epochs.
`TestCrossingChangesOfAListLoseNoKeyAndLeakNone` runs two devices and an app on two more, through cuts, restarts and wrong clocks.
