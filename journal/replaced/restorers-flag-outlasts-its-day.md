Replaced by [copying from returners](../decisions/copying-from-returners.md), which leaves nothing to await.

# A restorer's flag outlasted its day

**Found by** `TestOneThatOnceWasOnASideOfThreeCannotPlantAPostPastTheRate`, which we first eased to allow the flag.

**How it showed.** The last of a side of three restored all that it had, and later stayed away for a day. It came back with a post for which the gate lent nothing, and the word was flagged on its word alone.
Switched off again, it left the word flagged for over a day.

**Causes.** We followed that run for two more days, with the member present and with it gone.

| Cause | Fix |
|---|---|
| It kept its alibis for good, so they bore out whatever it restored later. | It discards them once it has restored all and is on no side that has started over. |
| While it was away, replicas treated it as just heard from. So its half hour began only when its day had ended. | When it was heard from and when it was excused are kept apart, and the day's end ends the excuse. |
| While it was present, it went on restoring, since no loan came. | None. That flag has no deadline, since the post is still lacking. |

**Cost.** None known.

**Left.** A liar can keep its alibis, and flag the shards of those who remember their signers as missing. A deadline at the replicas would also end the flag of a true survivor whose gate is slow to lend.

**Tests.** That test allows no flag again. `TestTheFlagOfRestoringOutlastsTheRestorersSilence` now looks 3 minutes after the day, not 35.
