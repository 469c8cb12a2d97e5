Replaced by [seals](../../decisions/seals.md), which three replicas sign.

# Two hostile replicas and one real fault could force invented hand-overs

Found by the lab's hand-over schedules, and listed as a limit in the project's own documents. **Partly fixed.**

**How it showed.** While a third replica was down, the honest two had no lease without the inventors' reports, and copied some hundred hand-overs of one microsecond each. Searches then ran out of time in the empty children, for good.

**Cause.** Two fellows' word for a range was taken without limit whenever the shard was large enough to have split, since passing over a true one would have lost posts.

**Fix.** A true range holds records, so they are either still in the shard or in its child. Now that the child is [asked](../load/drained-handover-refused.md), a range is copied at once only if the replica has a record in it,
and within the fellow's ration. Any other waits for its child, with the shard flagged for those round trips, and is dropped if that is empty.
`TestTwoInventorsAndAnAbsenceDoNotScatterALargeShard` copied 40 of 40 before and none now.

## What is not fixed

Inventors who plant a post in each child still force it on the honest two, and can then hide what is written there from a reader who hears only them and the third
(`TestTwoInventorsWhoPlantAPostHideNothingAfterAnAbsence`, expected to fail). Lanes can be forced without a post, since writers may be on their way to true ones that are still empty.

The honest two see exactly what they would see if the hand-over were true and its third holder had crashed, so they must copy it. The third, on its return, sees two fellows with a hand-over that has a post behind it,
which is also what it sees when those two are the liars and nobody was away.

| What the third could do | Why not |
|---|---|
| Copy it | Two liars would force any hand-over with one post and no fault at all. |
| Flag the shard, or show the hand-over to readers | They would flag or scatter it in the same way. |
| Do either only if it has just had no lease | The liars can give it a lease during its absence, and can force the hand-over on one fellow alone. One liar would then gain the same at every restart. |
| Have writers wait for four replicas | No write with two down. |

The day's flag after two uncaught liars and one loss belongs to the lease, and was not tried here.
