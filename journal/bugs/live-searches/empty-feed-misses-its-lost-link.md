# A stream that follows nobody does not notice a lost link

Open. **Found by** a tester.

**How it shows.** A stream of `from:following` with an empty list says nothing during a cut of 24 s, where others say `unavailable` within 15 s.

**Cause.** A resting stream learns of a lost link when a renewal fails, and this one has no shard to watch. By reading, it has no post to miss either, unless another device follows somebody meanwhile.

**Not tried.** It could watch its viewer's own shard, where the follows are. That would cost every such feed one more shard.

**Test.** `TestKnownBugAStreamThatFollowsNobodyMissesThatItsLinkIsLost`.
