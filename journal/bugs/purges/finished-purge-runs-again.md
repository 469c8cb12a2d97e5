# A finished purge ran again at the next start

**Found by** an independent, model-run test of the write path.

**How it showed.** A purge was repeated just as it ended, as a waiting caller does. Its order stayed on disk, unlisted, and the next start deleted the old-dated posts that had been published since: 59 of 1,000 aimed tries.

**Cause.** The stored order and the map of running purges changed separately, so a repeat could store the order again and join the purge that was deleting it.

**Fix.** An order has a stage (running, ended, cancelled), and one turn covers the look, the commit and the map. Ended orders stay on disk, about 100 bytes each, until their identity is removed.
A repeat with an `until` that the peer chose can only be a repeat, and gets the recorded end. One with the member's own date may be meant anew, so it runs, without the wait for other devices: or a caller that asks seldom would never see it end.

**Old folders.** We looked for a way to tell a finished order from an unfinished one by the posts, and there is none: no receipt or record says when a backdated post was published.
But only a repeat could leave one behind, and a repeat overwrites `Accepted`. So an order whose `Accepted` is its own `Until` goes on. Any other is listed as waiting for `confirmation`, holds back the posts that were
in the outbox before it, and deletes nothing until it is asked for again. That is the cost: a `delete --all` that was waiting at the upgrade must be run again.

**Test.** `TestAPurgeThatHasEndedNeverRunsAgain`, `TestAnOrderFromBeforeAnUpgradeRunsOnlyIfItCannotHaveEnded`, and the seeded `TestRandomPurgesDeleteWhatTheySayAndNothingElse`.
