# A busy peer answered some searches with an error

**Fixed. Found by** [a storm on 100,000 peers](../../measurements/climbing-to-full-size.md#100000-peers-with-edits), once in 903,160 answers.

**How it showed.** A search for `from:following` ended at once with `context deadline exceeded`. That breaks promise 3.

**Cause.** A busy peer gives a read no time, so that it says at once which shards are missing. It dropped that deadline's error only if the answer was flagged.
A search that needs no shard, as among the follows of somebody who has none, is whole even with no time, and so kept the error. That the storm's search was such a one is an inference.

**Fix.** Any read that has met that deadline is answered as `partial`. It is not passed as whole, since other reads return an empty answer with their error.

**Test.** `TestABusyPeerAnswersASearchThatNeedsNoShard`
