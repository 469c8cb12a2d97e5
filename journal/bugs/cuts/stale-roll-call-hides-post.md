# An old roll call ended a new doubt

**Found by** an independent, model-run test of replica sets.

**How it showed.** Among sixteen peers, three replicas napped, so the next set flagged the range and began a roll call. Later three of that set were cut off, and saved a post and a delete within their leases. When the sleepers woke, the flag went: 261 of 345 whole answers lacked the post and showed the deleted one.

**Cause.** An answer to a roll call counted for as long as the call lasted, which can be a day. The three had answered before they saved anything. The call began anew only after 15 s without a lease, and an eviction can be quicker.

**Why the models missed it.** In `merge.pml` a roll call is one step, so no post can be saved between two answers. `answers.pml` spreads them over time, and fails with the old rule.

**Fix.** A lease with the voters' leave brings every later write, except those of the sets that it owes. So an answer lasts unless its peer is in an owed set, or the caller's set is re-formed. Then it runs out as a report does, and the peer is asked again. The lease runs from the oldest such answer.

The same mistake was in three more places:

- After a call, a fellow's doubt was ignored if it was older than the call's end. It must now be older than the call's evidence, and the caller must still name the same set.
- A call went on while peers beyond a bridged cut could be saving. It now begins when that is over.
- A second answer never showed that its peer had restarted, or been put back to a copy, since the first.

**Not taken.** Beginning anew whenever a debt is added or its date rises misses a set that is lost twice, and one that is owed while it is still named. It would also let one liar, who dates its doubt anew in every report, keep any call from ending.
Letting every answer run out would need all but two of 32 members awake at one moment.

**Cost.** One more poll of the owed members at the end of a call. A member of an owed set that answers and then naps is unheard again until it wakes.

**Test.** `TestAnswersToARollCallDoNotEndALaterDoubt`, `TestAnAnswerRunsOutIfItsPeerCanSaveWritesUnseen` and `TestARollCallVouchesOnlyForTheTimeBeforeItsAnswers`. On real processes, none of 84 whole answers is now wrong.
