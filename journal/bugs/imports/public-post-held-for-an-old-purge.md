# An import held a public post for a purge from before it

**Found by** a tester.

**How it showed.** A member had once purged, and posted since. Her second device imported her export, and was restarted while it sent a post to its words again. That post was then held as `purge`. It could not be cancelled, since it was public, and the repeated import waited for it without end.

**Cause.** A pending post that meets an unknown cutoff after its request is held, since it may be from before the purge. That ignored that this one had been found on the network.

**Fix.** Such a post comes after every cutoff that does not delete it. Holding it could keep nothing private.

**A wrong guess.** A first test held back the post's admission, and passed without the fix. A post that its author's shard has meets the cutoff only when it is written there.

**Cost.** None.

**Test.** `TestAPublicPostThatIsSentAgainIsNotHeldForAnEarlierPurge`. The tester's script passes too.
