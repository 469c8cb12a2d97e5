# A peer at its `--max-disk` never said so, and kept its place

**Found by** an independent, model-run test of the operator's tools and the disk.

**How it showed.** One of seven peers refused all postings, said only `catching_up`, and did not resign. Among nine small disks, four honest peers were banned.

**Cause.** New postings stop at 15/16 of the limit. `Full` tried the refused growth again against the whole limit, found room, and forgot the refusal. The simulated disk has no limit, so no test saw it.

**Fix.** The store keeps the last refusal of each kind of update, and tries it again as that kind.

**Cost.** None.

**Test.** `TestAStoreThatRefusesPostingsAtItsLimitIsFull`, and `TestAPeerAtItsLimitSaysSoAndGivesUpItsShards`, in which a simulated peer has a real file.
