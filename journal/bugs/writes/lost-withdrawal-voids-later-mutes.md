# A lost withdrawal that came back voided the mutes that were published since

**Found by** a tester. The sixth release has it too.

**How it showed.** A list of mutes was withdrawn, and the author's shard was then lost and the loss accepted. Another device published a key, which was `saved`. When the holders returned, that record was void, and the next change deleted it.

**Cause.** A change took its epoch from a read that named a gap, and so signed in epoch 0. The JavaScript module did the same. [Withdrawals had the same fault](withdrawn-list-returns-after-a-loss.md).

**Fix.** Under a gap, keys are posted in the epoch that is the gap's date in seconds. Readers have always counted records of a later epoch than the current one, so they need no change. A key that the list still shows in a lower epoch is posted again, since the lost withdrawal may void that record.

| Option | Verdict |
|---|---|
| Refuse to publish under a gap | An accepted loss can stand for good. |
| Begin the new epoch with a withdrawal | It would void the lost keys, which nobody has taken off. |
| The purges' epoch, which grows once in 49 days | A list's epochs have 32 bits, so they can afford a second, and two losses in one month then differ. |
| Give every withdrawal the epoch of its own date | One from a browser whose clock is an hour fast would lie above the date of a gap that soon follows. |
| Derive the epoch, and tell nobody | Once the loss is found, a withdrawal takes a low epoch again, and misses a key that is still pending elsewhere. That key would be published after its withdrawal, which was not so before. |
| **Derive it, and first save a record of it with no keys** | Chosen. |

The date is the holders' word, or a gateway's. One in the year 2106 would use up a list's epochs, and no withdrawal could void anything again. So it counts as at most an hour ahead. The present would be a worse bound: a true date lies up to two minutes ahead, and each change in that time would leap anew.

**Cost.** The first publishing after a loss takes one more slot and write, and posts again those of its keys that have survived. A lone gateway can invent a gap, keep the leap and a key back, and send that key after a withdrawal.

**Tests.** `TestALostWithdrawalThatReturnsSparesWhatWasPublishedSince` on a whole network in virtual time, those in `internal/data/keyset/leap_test.go`, and "under a gap, keys and withdrawals take epochs above all that may be lost" in `js/mutes.test.mjs`. The tester's runs of processes were not repeated.
