# A pending rename left a person under neither name

**Found by** a model's reading of the promises, which excused it.

**How it showed.** In virtual time, the new name's replicas were busy and the phone then died. Neither name found the person, even once the replicas were free.

**Cause.** The new version went to the old and the new names at once. The author's replicas, which see a rename through, took it only to the old ones.

**Fix.** Both they and the device write the new names first, and the old ones once those are saved. The replicas' free admission was good for that already.

**Rejected.** Writing the new names before the author's shard. A lost phone would leave a name that no later version knows to clear.

**Cost.** A rename takes one more round of writes. The old name stays for as long as a shard of the new one cannot be written.

**What is left.** A reader that has already seen the new version, by its key, may not show the old one again. It finds the person once the new name is written. A rename that an earlier release's replicas have half done waits for its device.

**Test.** `TestAPendingRenameLeavesAPersonUnderOneName`.
