# A pending rename hid a person from a query that fits both names

**Open. Found by** a model-run check of processes under faults.

**How it showed.** While a rename from `smithy` to `smith` was pending, whole answers for `smith` had neither name. `TestKnownBugAPendingRenameHidesAPersonFromAQueryThatFitsBothNames` shows it.

**Cause.** A profile is in only the first of a query's lists that it fits, so that no page repeats it. The prefix's shard had the new version, and so left the person to the list of exact usernames, whose shard did not have it yet.

**Tried.** The writer took a rename to its exact username first, and to the other names only then. That passed this test, at the price of a round trip.
But a stuck username then held back every other name, and `TestAPeerThatHasSeenAPendingRenameFindsThePersonUnderTheNewName` failed. It also left the same gap between the other lists. We took it out.

**Next.** Let a later list show a profile that belongs to an earlier one, and have the reader drop it only if that list has shown it.
