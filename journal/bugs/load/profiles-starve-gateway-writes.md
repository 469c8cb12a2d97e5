# One caller's profiles stopped everybody's writes on a gateway

**Found by** a tester, by reading `backlog.go`.

**How it showed.** Thirty profiles with long Chinese names were taken at once, and 10 of another caller's 12 writes were pending after a minute.

**Cause.** The gateway had a rule of its own for what a write weighs: the words of its text. A profile has none, and some 700 shards. The rule also missed the shards of a version that is replaced.

**Fix.** `Publisher.Weight` counts the shards of the record, and of every version that the peer knows or the write has met. On processes, none of the 12 then took over 6 s.

Reading the count showed two more faults.

- A purge was checked against the caller's deletes, and counted among its posts. So one caller's keys could take all 512 places, while their purges waited for a range. It now counts as a delete.
- After a loss, a write may ask every range of the ring, and that was free. An edit needs no signature to be prepared, so anybody could begin such searches without end, and all share 16 places. Each round is now paid for by the caller who last wrote for the key, or prepared the edit.

**Cost.** Among more than 200 ranges such a search leaves its caller in debt, so that it gets 429s for a while, also when it polls its purge. The write goes on. The weight of a version that the gateway has never seen is known only once the author's replicas have answered. After a restart, pending writes count against nobody.

**Tests.** `TestEveryKindOfWriteCountsAsTheShardsThatItMustReach`, `TestOneCallersKeysCannotTakeAllPlacesForPurges`, `TestASearchRoundTheRingIsPaidForByItsCaller`.
