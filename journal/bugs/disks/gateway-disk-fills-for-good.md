# A gateway's disk and outbox could fill for good

**Found by** a model's reading of the project's own documents.

**How it showed.** Once its 256 MiB were used every write got a 507, and the only remedy lost the pending ones. And 1,024 posts that their own key's purge held kept every other write out.

**Cause.** Receipts, permits, notes about each key, profiles seen and held writes were all kept for ever.

**Fix.** A write that finds the store full erases the older half of the receipts, and is tried again. A key with no receipt, write or recheck left is erased too, and is then as new as on another gateway.
The notes of submitted profiles go only once they outweigh the receipts. A write that finds the outbox full cancels the oldest unsent held one, which nobody could have confirmed there.

**Cost.** The receipt of an old post gets a 404. A key that is forgotten between `prepare` and its write must prepare again. Without its note, the repeat of a profile that has since been replaced gets a 409.

**No fix for request ids.** A bounded store that takes any number of ids must confuse a used one with a new one, and then makes a second post or refuses a first. It refuses.
Forgetting half of them was built and run. The repeat in `TestAGatewayThatMakesRoomLosesNoPendingWriteAndDoublesNoPost` was then taken for a new post.
They are kept to a million, computed to be about half of the disk, so they stop only the posts that bring another.

**Built and removed** (f9dbe7b8). It forgot the profiles that it had seen too. That kept the disk from filling, but let a profile go back, so they stay, and enough of them still fill it.

**Also left.** A held post that has partly been sent keeps its place until its key deletes it.

**Tests.** `TestAFullGatewayMakesRoom`, `TestStrangersKeysAndEditsDoNotFillAGatewayForGood`, `TestAGatewayThatMakesRoomLosesNoPendingWriteAndDoublesNoPost`, `TestHeldPostsGiveUpTheirPlacesInAFullOutbox`.
Request ids and seen profiles [now have ends](../../decisions/what-a-gateway-keeps.md).

`TestKnownBugAGatewayThatIsFullOfRequestIDsRefusesANewOne` is expected to fail.
