# A gate admitted nothing after many faults

**Found by** the project's fault schedules: `murmur-lab run schedule --seed 3053`, at 9ff3e7ed.

**How it showed.** 19 peers double, half crash, two more die, and one returns with an old disk. Five minutes after the last fault, three posts were pending, though all five replicas of their gate had leases.

**Cause.** The gate's set owed three earlier sets. Two of those debts counted as paid by four restarted members, unless the fifth was heard too, whose disk had gone back.
A lease is renewed from the newest reports that suffice, and those could leave out the old disk. So each replica paid a debt in one renewal, and took it from its fellows again in the next.

It took the debt because three replicas owed it, counted among all reports. It then dated the debt as new because fewer than three owed it, counted among the newest.
A new debt shuts a gate for the rest of the period, and that happened every few seconds.

The first mistake could also **end a flag too soon**, where such a debt was the only one. Only a unit test has shown that.

**Fix.** The newest reports are used only if they owe just what all reports do. Both counts of debtors are taken among all reports.
With the fix switched on 200 s into the same run, the gate opened with the next period, and the audit passed.

The models choose among all groups and have no dates, so they are as they were.

**Considered.** Taking no debt for new if the member that has the set open also owes it. A set that is lost a second time would then be flagged for only the rest of its first day.

**Cost.** A flag that used to end by luck beside an old disk now lasts until a roll call succeeds, or for its day.

**Tests.** `TestADebtIsNotPaidByLeavingOutAnOldDisk`, `TestADebtThatThreeReplicasOweKeepsItsDateWhoeverAnsweredLast`.
