Replaced by [sets of keys](../decisions/sets-of-keys.md), which have no copies and no notes.

# A copy of a part listed keys again that another device had taken off

**Found by** two earlier fixes, for [crossing publishings](crossing-publishing-relists-keys.md) and [a pending withdrawal](pending-withdrawal-crosses-later-publishing.md), which left it.

**How it showed.** A phone's unmute was pending while a laptop added a key, and the unmuted key stayed public. Two phones that published while a laptop withdrew the list took each other's copy for the list, and the withdrawn keys stayed.

**Cause.** A publishing copied other devices' keys into a new part, which looked like a fresh decision to list them. Each earlier fix tried to catch one order of events in which that happened.

**Fix.** A copy now says what it is a copy of. The keys that a part puts on the list are a batch, and only a device that has muted them may begin one. A copy names its batch in a `has:` label, which needs no shard and which earlier releases ignore.
A batch has the keys that all of its parts have, and none if it began before a withdrawal. That is the same in any order. A change repeats one pure step until the posts agree with it, and a pending copy runs that step before and after it is sent.

That replaced the step that finished a withdrawal before a publishing, the 409 of two crossing unmutes, and the rules for whose copy may stand in for whose. A part now keeps the time of the withdrawal that its change had read, in place of a set of the peer's own notes that never shrank.

**Failed attempt.** At first a change went only by its latest read. Among 700,000 random schedules of two to four changes, four left a key public: a third device had cleared away the copy that showed it to be off. A change now remembers what it has read of each batch, and 1,600,000 schedules show no leak and no loss.

**Not chosen,** by reading.

- Only ceasing to copy for an addition. Both known cases pass, but two unmutes from one part still undo each other.
- A note for each unmute. A device that goes offline in the middle of its change cannot leave one.
- One key a post, which needs no copies but sixteen times the rate.

**Cost.** Each part that loses keys takes a post, even if none are left, and new keys go in another. Each device can have a part with room, so a publishing that would make more than 512 parts is refused. With a shared secret, each read of the list in a publishing also reads the notes, and a pending copy reads the whole list twice.

**What is left.** A peer cannot sign for an app, so an app's pending copy can show a key until any device next publishes: `TestKnownBugAnAppsPendingUnmuteAndACrossingOneUndoEachOther`. No signed record has only the right keys there, so holding the copy would not help. A device of an earlier release still makes copies that name no batch.
A late copy stays if it is already on its way when its batch is cleared away, by an addition on a device that has muted all that is left of it. It must also be pending, or meet a second late one: `TestKnownBugACopyThatIsOnItsWayOutlivesItsBatch`. To delete a copy that shows alone would lose its keys after a restore of the folder, whose original may have deleted the old part.

**Tests.** `TestAPendingUnmuteAndAnotherDevicesChangeBothLast`, `TestTwoPublishingsThatCrossAWithdrawalListNoKeyAgain` and its kin, and `TestChangesOfAListThatCrossLeakNoKeyAndLoseNone`.
