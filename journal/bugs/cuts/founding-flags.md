# A founding flagged answers, though nobody was lost

**Found by** an earlier model-run check.

**How it showed.** When 150 peers joined at once, half of them behind NAT, half or more of the next seconds' answers were flagged. Foundings of 100 or fewer flagged none.

**Cause.** A set is retired on its own members' reports, and a peer reports on a range only while fewer than 24 members come before it. A newcomer announced itself on any recent lease,
and at once if the range was stuck. So a crowd pushed the members of open sets out to ranks 25 to 80. After 25 s the range was taken for lost, and its roll call failed among sleepers.

**Fix.** A newcomer waits for a [turn](../../../docs/design/replication.md#turns-to-join) from the next member, who gives one at a time and only while its own sets are settled. That only delays joins, which the lease
allows at any time. The request and the refusal are added fields of a poll. A member of the last release never refuses, and its newcomers never ask.

Two things were added to the first prototype. A refused newcomer asks again after 150 ms, then ever less often, and does not wait for the next beat. And one that has announced itself stops asking:
a peer that shares a member's subnet is never let in, and would have held the turn for good.

**Measured.** A storm that starts with 300 peers joining, in virtual time (seed 77113), flags none of 4,197 timed searches, where it had flagged 10 to 22%. All peers are ready after 28 s.

**Cost.** `murmur up` took 1.4 to 1.9 s where it had taken 1.1 to 1.2 s, on four busy cores. A newcomer beside a stuck set or a hostile member waits for up to two minutes.

**Tests.** `TestAFoundingFlagsNextToNoAnswers`, `TestAMemberGivesOneTurnAtATime`, `TestANewcomerThatIsAlwaysRefusedJoinsInTheEnd`.
