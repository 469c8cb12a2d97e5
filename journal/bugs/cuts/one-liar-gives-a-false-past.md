# One liar gives newcomers a false past

**Open.** **Found by** [random stories of fences](../../decisions/fences.md).

**How it shows.** Beside a cut along the ring, a range's replicas are all newcomers. One says that its history goes back to the founding. The others take that on, and answer with no flag while the range goes on beyond the cut.

**What we built.** A replica with no past renewed only in a group in which two holders have one. The expected failure then passed, and so did every other test of leases.
But it only costs the liar 25 s. The newcomers then re-form the set, take the past there, and their next renewal ends the flag. We played those steps on the states. It was not kept.

**Why re-forming must take one holder's word.** It is how an honest [lone survivor](lone-survivor-gives-no-past.md) hands on a range. A cure has to mark a past as hearsay for as long as it is passed on, since the newcomers otherwise bear each other out.
That needs a new part of each history, a rule for its end, and a model. Nothing ends it for an honest survivor but a roll call, which a crept side passes too.

**Expected to fail.** `TestKnownBugOneLiarGivesNewcomersAFalsePast`.
