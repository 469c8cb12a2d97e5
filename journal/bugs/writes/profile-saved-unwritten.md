# A profile was called saved with nothing written

**Found by** an independent, model-run test of earlier tests' leads.

**How it showed.** A change was `saved`, and after one crash every peer showed the old profile.

**Cause.** One replica showed a later version, and the job moved on to that. When a quorum said that they lacked it, the job ended as saved, since the later version was "not ours to write".

**Fix.** The job writes the later version, with a slot if no quorum holds it. That is signed by the author and has left its device, so it cannot be cancelled any more. Going back to the earlier version would have needed a way to overrule a proof.

**Test.** `TestAProfileIsNotSavedOnOneReplicasWordOfALaterOne`.
