# A very slow replica never checked a claim

**Fixed. Found by** an independent test on processes. It came with [checks that leave at once](../hostile-peers/flooded-gate-signs-unchecked.md), and was in no release.

**How it showed.** Two of five members were killed, and one of the others had `--max-upload 8kbit`. A post was still pending after 120 s, where it had taken 13 to 21.

**Cause.** Three signatures admit a post only if they are checked, and a replica checks only if it can pay for four calls at once. That is about 1 kB. The share for checks and the pool together held one second of the budget, which is 1 kB there, and other work drew on the pool.

**Fix.** That share can always save up what it can at 32 kbit/s, the least to which a peer lowers its own budget. It fills no faster, the ceiling still bounds it, and a call that cannot leave still means a plain signature. Nothing changes from 32 kbit/s up.

| Option | Verdict |
|---|---|
| Refuse a lower `--max-upload` | Peers that a release ran would not start. |
| Let a slow replica's calls wait their turn | That is how a flood lifted the rate. |

**Tests.** `TestAGateWithTwoDeadReplicasAndASlowOneAdmitsAPost` failed on eight seeds of eight, and now saves in 33 to 65 s. On processes the post took 20 s (one run).
`TestAFloodedGateWithASlowReplicaHoldsTheRate` has the five floods. They also gained nothing with one or all three honest replicas at 8, 16 and 32 kbit/s, on four seeds.
