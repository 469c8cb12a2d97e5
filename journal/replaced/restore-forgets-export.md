Replaced by [purges that holders apply](../decisions/purges-by-epochs.md).

# After a restore, `leave` missed a post that was pending elsewhere

Found by an independent, model-run test of the operator's tools.

**How it showed.** A laptop was restored from before its identity was exported. `leave` there succeeded, and the phone's pending post was then published. A copied folder whose original had a pending post did the same.

**Cause.** A purge leaves a cutoff only if the secret may be elsewhere, and that note goes back with the disk.

**Fix.** The update that marks a copy notes every identity as shared.

**Cost.** Their posts take one more round trip from then on, and their purges 10 s more.

**Test.** `TestARestoredPeerKnowsThatItsSecretsMayBeElsewhere`.
