# Sleepers joined a busy set on one poll, and stopped it

**Found by** `TestABusyRangeGoesOnSavingAfterThreeNaps`, which still failed now and then after [its last fix](sleepers-stop-a-busy-range.md): on one seed of [another change](../cuts/all-holders-lost-stop-a-range.md), and on 1 of 13 without it. Under ten posts were saved in the last 20 s.

**How it showed.** In both runs the three sleepers were members again within 12 s of waking, far behind. In good runs they come back after 40 s or more. They pushed out the stand-in that had a lease, and left two replicas with one.

**Cause.** A sleeper joins early if three replicas of the present set have no lease. Two stand-ins that are still copying have none for most of a minute, and the third sleeper's eviction takes the others' for about 5 s.
The rule meant to ask twice, since sets lapse for a moment at every change. But it only let 4 s pass, and busy replicas are slow to answer a sleeper. In the one early join of 28 traced runs, its reports were 6 s old, and one of their senders had had its lease back for 4 s.
Each such join changes the set again, and so gives the next sleeper its reason.

**Fix.** The want of a lease must show in a poll that began at least a beat after the sleeper first saw it. Silent replicas count as before. No rule of leases changes.

**Result.** 60 seeds of 60 pass. That alone proves little, since the 28 traced runs before the fix passed too.

**Tried and dropped.** A member that naps for 12 to 18 s keeps its standing. About half the time it then refutes its eviction without catching up, and is one more replica with no lease. Dropping out when a census refuses it took that from 22 naps of 36 to 17.
The rest had not noticed any trouble, or had signed a new record for another reason. It costs nothing where the range is not swamped, so we left it.

**Cost.** A sleeper whose set has really halted may join one poll later.

**Test.** `TestASleeperDoesNotJoinOnOnePollOfABusySet`.
