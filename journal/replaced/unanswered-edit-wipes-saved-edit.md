Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# An edit whose answer was lost wiped another device's saved edit

**Found by** the fix for [crossing edits](crossing-edits-lose-one.md), which left it without a test.

**How it showed.** A laptop saved one field while a phone's change of another was on its way. The phone's version arrived, and the phone lost its link and crashed. When it was back, the laptop's field was gone and nothing was held, in 6 of 6 seeds.

**Cause.** A replica showed the displaced version only in its answer to the write that displaced it. A repeat was just told that its record was stored.

**Fix.** A replica remembers what each of its last 1,024 changed profiles has displaced, and shows that to a repeat too. It forgets it when the profile is removed.

**Not chosen,** by reading. Keeping that version on disk. No replica can tell when the writer has heard, so every author's shard would hold two versions for good, and repair would have to move both.

**Cost.** Up to 1,024 profiles in memory. The wire is unchanged.

**What is left.** The edit is still lost if the replicas have forgotten by the time the device is back, as after a restart of them all: `TestKnownBugReplicasThatRestartForgetWhatAnUnansweredEditDisplaced`.

**Test.** `TestAnEditTakesInWhatItDisplacedThoughItsDeviceMissedTheAnswer`.
