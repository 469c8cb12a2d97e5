# A network whose peers all stopped storing never came back

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Five peers were restarted with a wrong port in `--advertise`, and all resigned. With the flag corrected they said `not_joined` for good,
with every post on disk. A rolling restart with `--client-only` and back ended the same way.

**Causes.**

1. A peer that started as unreachable or as a client threw away its table and baseline, and the next save overwrote them.
2. The test of reachability waited for the join, and the join for the time, which only a member gives.
3. With every contact failed and no seed, a peer took the network for IPv4, whatever it was.

**Fix.** Such a peer puts its state on a *shelf*, which is saved as it is and taken up again as at a restart. So time on the shelf does not count towards the day
after which it would start over. A former member that gets no time from anyone tests its reachability with whoever answers.

**Not taken.** Refusing to resign when fewer than a quorum would be left. Peers that fail together each see the others still there.

## Folders that have already lost their baselines

| Option | Why not, or why |
|---|---|
| Rebuild a baseline from the peer's own replica sets | Three that left a network long ago would be whole behind a cut. |
| Wait for the day | Their tables are empty, so each would start over alone. |
| Let one found the network again | Its roll calls would know of no absentees, and could end before the last holders had joined. It also takes an election. |
| **Ask everyone that anyone remembers, and take them for the baseline** | Chosen. That is the state after all have resigned together, which the rest already handles. |

The first form asked once. Spin found that a baseline can pass from a peer that has yet to answer to one that has, so everyone is asked twice.
A second wrong guess was to search only after a round in which somebody had answered: a peer with an empty table asks nobody in its rounds.

**Cost.** One new method, which older peers refuse, so all must be upgraded first. The search needs every last member to answer at its old address.
In virtual time, 20 peers were all back with no flag after 14 to 31 s in three runs and 127 s in a fourth, and after 21 to 42 s from lost baselines. The sets that
they named while leaving must be retired, and with an earlier form of the fix that took up to 151 s.

**Tests.** `TestANetworkComesBackAfterAllStoppedStoring`, `…AfterAllResigned`, `TestANetworkThatHasLostItsBaselinesComesBack` and
`TestFormerMembersDoNotStartAgainWhileOneIsUnheard` in `internal/node`, and `model/revive.pml`. On real processes, five folders that the second release had harmed came back with no flag and no seed.
