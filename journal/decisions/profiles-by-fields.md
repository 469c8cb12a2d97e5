# Profiles merge field by field

## Problem

One whole version of a profile won, by the clock that had dated it. A writer that was shown another version guessed which fields that had changed, and signed a third with the changes of both.
Twenty-one entries in `replaced/` each added a rule to this, and these faults were left:

- An app's peer cannot sign the third version. Of two pending edits one was lost, and an edit undid a crossing removal.
- What a version had displaced lived in the replicas' memory. If they restarted before its writer heard of it, a saved edit was lost.
- A clock that went from one wrong time to another misordered two edits.
- A pending edit that met a removal was dropped in silence, and a confirmed one was called `saved` and never made.
- A change stayed pending while its author's shard was flagged, which could be a day, since it could not be sure to have met every version.

A seeded test now runs three devices and an app on two peers through crossing edits and removals, with cut links, wrong clocks and restarts. The old design lost or undid an edit in 14 of 30 runs, and this one in none of 120.

The cause is that a version does not say what it changed, and that nothing but the author's secret can combine two.

## Options

A result must stay checkable with plain Ed25519, and `signed` must hold the username. None of the first five was built.

| Option | Why not, or why |
|---|---|
| Counters in one winning record. The writer merges, and an app's loser is held. | The simplest. But a replica that takes the higher of two crossing versions drops the other, which may be saved. If the winner's device then dies, nobody knows. That is the second fault above. |
| Replicas refuse a version that does not cover theirs. | Three writers split five replicas so that none has a quorum, and repair must still pick one. It needs rounds of consensus, and two sides of a retirement have none. |
| One record for each field. | Merging is then trivial. But a search for people must get the whole profile from one shard, so each result is four records and four signatures, always, and every page, vote and proof counts records by id. |
| The peer signs an app's merge, by its permit. | A gateway could then write the app's profile. A permit cannot be revoked. |
| Replicas keep each version that wins a field under a key of its own, and readers merge. An epoch that a removal raises wins whole. | Right, but pages, marks, votes and repair all assume one version an id. And an epoch lets the version go down: a removal at 100 beats an edit at 105. |
| **The same versions, packed into one record that anybody can make.** | Taken. All that moves records still sees one an id, with a sum. Only the places that pick a winner call `posting.Merge`. |

## Design

- **Each field has a signed counter.** Versions merge by the highest counter of each field. A removal empties all four, and a profile without a username shows nothing, so no epoch is needed.
- **A merged profile holds up to four signed versions.** `signed` is the one that wins the username, and `merged` has the rest. A peer that has the secret signs the same fields as one record straight away. So only an app's crossing edits, or those of a device that has gone, stay merged, until the next edit.
- **An edit notes what its device knew** of each field. It is held if another device has since given one of its own fields another value, or if the profile is removed. No clock enters into that.
- **An edit ends only if it shows.** After it is saved, the fields that it has lost are held again.
- **A device notes what it has last sent in each field,** in the same update as the decision to send. That replaces all the bookkeeping between its pending edits.
- **A version whose counters are all equal keeps format 2,** so a whole profile has the bytes that it had. Formats 1 and 2 need no migration.

A counter starts from the network's time if the device has that. This decides only between two changes of one field that cannot see each other, where either is right.
It keeps `version` growing across devices when the last one cannot be read, keeps it comparable with stored ones, and lets the JavaScript module go on refusing one that is far too high.
The sum of pure counters would grow with each merge too, but not under a flag.

## What failed

- **One number for what an edit has seen.** A model of three devices found, at seed 74,995, an edit that replaced a later one unasked: its device's own version, still on its way, had a higher counter than the other's. Each field now has a counter and a digest. The model then passed 500,000 seeds.
- **An app's edit carried an earlier one by its counter alone.** A new username empties the fields that a removal had hidden, at their old counters, so the earlier edit counted as made (seed 926). It now needs the value too.
- **Any carried field made an edit final.** One that was half carried and half lost could be neither confirmed nor cancelled (seed 92).
- **Checking before a confirmation** whether the profile is removed. The device's view was stale, so it refused for good.
- **Not spreading the version that holds an edit.** It looked needless, as its own writer does that. On real processes that writer was the only replica to have it, and died. The held device was then the only peer to show it.
- **Calling any held edit `cancelled`,** since the fields that it has lost can no longer show. An independent checker of real processes had seen such edits before they lost. That cancel is a 409, as it was.
- **Letting a held edit go once its field has the device's own value.** Confirming the first of two held edits then published the second unasked. A held edit now waits until the user answers or its field shows its value. The price is a question for each.
- **Reading the profile whenever a secret is imported,** so that a new device's first offline edit is not held. The lab imports a secret for most posts. Over six seeds, the commits that brought the read raised the flags of `TestKnownBugACrowdWithLanesIsFlaggedAmongStallsAndNaps` from 9-26 to 26-38 of 440 answers, and seed 1 later passed the test's limit. Without the read, four seeds of four keep it. So such an edit is held until its user confirms it. The read can come back once the lab's authors keep their devices.

## Under a flag

A change is now saved while its author's shard is flagged, since a version that turns up later merges with it. The [earlier attempt](../replaced/profile-waits-after-retirement.md) lost an edit in 6 of 6 seeds, and its test now passes with no wait.

The wait had a second purpose. A rename that only the missing replicas know of would stay found under its name. But a rename is also left in the shards of the name that it replaced, and the next writer goes there. So under a flag it follows what those show, from name to name.
That fails if the device knows no version at all, or if those shards have lost the rename too. The old wait ended after a day with the same fault, and it now comes at once. To wait in that case would hold every new user's first profile for as long as the flag lasts.

The lost name's shard then has the only evidence, and its holders get the same packets whether or not there was a rename. So somebody must ask the author's shard.
A reader that asked for each result would add a round and 20 lookups to every search for people, against a fault that takes the loss of all seven holders and of the device.
Instead a name's first replica looks up each of its profiles once a day, at a time that follows from the key, in the pass that already clears leftovers. That is about 120 lookups a day for a member at full size (computed, at ten shards a profile).
A pass makes one lookup in 20 s, so a shard of over 4,000 profiles takes longer than the day; the shard of the exact username is seldom that large.
Without it the name stayed in 8 of 8 seeds, and with it in none. The day itself is expected to fail: `TestKnownBugANameThatItsAuthorsShardHasLostIsFoundForADay`.

## Cost

Twenty members in virtual time, a writer 20 ms from them, and the mean of ten changes. The figures are the middle of three seeds, which differed by under 5%.

| | Before | After |
|---|--:|--:|
| A bio: time until saved | 632 ms | 629 ms |
| Bytes that the writer sends; that members send | 50.6 kB; 29.0 | 52.7 kB; 28.8 |
| A rename: time until saved | 785 ms | 788 ms |
| Bytes that the writer sends; that members send | 84.2 kB; 45.5 | 87.4 kB; 67.8 |

- A record with counters is 25 bytes longer. The shards of an old name answer a rename with the version that they had, though the writer needs that only under a flag.
- **More questions of one kind.** An offline change of a field that another device had set earlier, unseen, used to win by the clock, and is now held. Trusting a confirmed clock would spare most of these, and lose an edit if the network's time went back. Edits of other fields are no longer held.
- A merged profile can be 9 kB, and takes up to four verifications.
- An app's edit that crosses a removal stays on the replicas, unshown, until the key's next change. If a rename has crossed the removal too, and wins, that edit shows after all, even if it was held and given up.
- Two crossing changes can give two contents one `version`. A peer and the JavaScript module remember each field, so neither goes back.
- The peer did not shrink. About 1,070 lines went and 1,230 came, of which the merge and the layout are 250, and the pure rules 350.

## Tests

`TestProfilesMergeToOneRecordInAnyOrder` and `TestEachEditIsMadeOrCancelledOrReplacedByItsOwnDevice` are the pure models. `TestDevicesAndAnAppEndAlikeWithNoEditLost` is the whole network.
`tests/writes/crossingedits_test.go` has the faults above, and `tests/cuts/flaggededits_test.go` the flags.
