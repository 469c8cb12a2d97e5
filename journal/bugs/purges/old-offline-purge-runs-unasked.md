# An offline purge of the second or third release ran unasked after the upgrade

**Found by** a tester, in a recorded run of upgrades.

**How it showed.** A phone of one of those releases took a purge while nobody answered, and was switched off. A laptop then imported three old posts. After the upgrade the phone deleted those too, and asked nothing, though the changelog said that it would.

**Cause.** The upgrade took an order without a `Doubt` for one that had reached the network. That field says only whether the peer's clock had ever been confirmed.

**Fix.** Those stores say nothing of how far an order got, so each running one is held as `offline`. Once confirmed it keeps its own time. Purges of an import and of `leave` go on as before.

**Not chosen.** Looking for a delete of it among the receipts and the outbox: a single delete leaves the same traces.

**Cost.** An order that had begun asks once. If the clock had gone back before it, its confirm also takes other devices' posts up to the date of this one's newest.

**Test.** `TestAnOrderOfTheSecondOrThirdReleaseIsHeld`.
