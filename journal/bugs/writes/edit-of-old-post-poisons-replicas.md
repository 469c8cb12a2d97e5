# Correcting a post of an earlier release made honest replicas liars

**Found by** a tester, in a recorded run of upgrades under load.

**How it showed.** "Lunch at Ana's", from an earlier release, is corrected to "Lunch at home" while a peer restarts. Peers then caught each other lying. After the next restart of all, every word stayed flagged, and the old holder could not be replaced.

**Cause.** A holder that copies an old post under a late term, such as `anas`, asks the author's shard whether it has been deleted. `findDeletes` took any later version for a delete, and so stored a whole edit under a term that it lacks.
Whoever fetched that entry failed its check, and stopped copying from that holder for all ranges. An edit beats its own retraction, so nothing replaced it.

**Fix.** It now keeps what a write would, by `shard.EntryFor`: the edit if that has the term, and otherwise its retraction. A copy that is checked later takes edits too.

**Healing.** At its first start after the upgrade, and before it answers a poll, a peer replaces each misplaced edit by its retraction. That reads the store once. A loss that such a network has already marked still needs `accept-loss` or its members' return.

**Left.** If the post was deleted afterwards, the retraction stays in place of the tombstone, which is as it should be under a dropped term. The copies that a migration refiles still have the old text for up to an hour.

**Test.** `TestAnEditOfAnOldPostIsNotKeptUnderALateTermThatItDrops`.
