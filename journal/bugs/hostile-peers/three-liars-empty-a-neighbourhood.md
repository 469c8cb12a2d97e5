# Three liars emptied their part of the ring

**Found by** the lab's storm on 2,000 peers, a fifth of them hostile (seeds 9202 and 9203).

**How it showed.** Up to 23 posts were still pending at the audit. On seed 9203 five ranges had no quorum for over 30 s and were flagged afterwards, though few of their members were hostile or away.
Their sets kept changing, and a flagged gate grants nothing in a period in which it has regained its lease.

**Cause.** Three misleaders were within ten ranks of those members, and each answered a greeting with the greeter's eviction. A member [believes three](../cuts/made-up-vote-evicts-honest-members.md).
For 30 s after a start or a pause it also took any eviction for deserved, and left the ring to catch up. It was back at once with a new record, greeted its neighbours, and heard the same of that record.
So it left three times in a second, and from the third time on it waits 10 to 40 s. In a replay with logs, over 15 neighbours left within eight seconds, and their ranges passed through 17 sets.

The last release passes these seeds only because its lab lacks the trick. Its peer believes a single liar.

**Fix.** No absence can earn votes against a record that was signed after it. A member that has been running and in touch since it signed refutes the eviction and stays, as a steady one does.
It takes the break as before, so no rule for leases or flags has changed.

**Wrong guess.** We first looked for a fault in the leases, since the report showed them coming and going.

**Set aside by reasoning.** Disbelieving a record's eviction in its first 9 s, or asking for three votes in it, would defeat only the lab's liars: others could wait, or make up three keys.
Letting the neighbours that still list the peer outvote the three could miss a true eviction beyond a partial cut, and the break that it calls for.

**What is left.** Three can still make a member leave once for each start or pause, and those drops count towards its waits. To the member that is just like an eviction by newcomers.
`TestKnownBugThreeNeighboursMakeAStartedMemberLeaveOnce` shows it.

**Test.** `TestThreeLiarsKeepNoNewlyStartedMemberOutOfTheRing`. Without the fix, members were out for up to 22 s of 30, and a post stayed pending.
