# Two deaths, and three more soon after, stopped a range's writes

**Found by** an independent test of 440 processes.

**How it showed.** Two voters of a range died and were replaced, and a post was saved. Three more died 22 s after the first. With three of five replicas and six of nine voters alive, the range saved nothing more.

**Cause.** A voter with no copy lists a set until 15 s after its last change, though the replicas close it within a second. Every renewal had to close that set again, and five of it were dead by then.
So that voter's vote did not count, the leases lapsed, and without leases it could never forget the set.

**Fix.** A peer remembers who voted in its renewals, and when. A set that a voter lists is closed if most of it voted after that voter had left it. A replica that had renewed through those votes would have forgotten it too.

**Failed at first.** The peer used those votes for a group that left it out, and so forgot the set that had followed. The random stories found a wrong answer at their seventh seed. It must now be in the group itself.

| Not taken | Why |
|---|---|
| Excusing any set that was left before the peer's lease began | The model allows it, but its polls take no time. A report from just before the voter left can still give that set a lease for 7.5 s. |
| The same, 7.5 s later | Safe, but hardly sooner than the voter forgets the set by itself. |
| Taking two leased fellows' word | Two liars could then give a newcomer a lease with no honest vote on the old set. |

**Left.** The votes are in memory, and are heard up to about 7 s after an eviction. Five deaths closer than that still count as at once, as do these if the replicas restart in between.

**Cost.** Up to 18 remembered votes for each stretch.

**Tests.** `TestASetThatWasClosedNeedNotBeClosedAgain`, and `TestOneDeathAndFourMoreSoonAfterStopNoWrites`, which failed on five seeds of five. `model/voters.pml` has the rule.

**Still open.** An independent, model-run test of the fix, on 440 processes, saw all five ranges save after two deaths and then three. After one death and then four, two of seven stayed pending.
By reading, `closedAfter` needs five ballots from after the voter left the set, and a voter without a copy that becomes a replica has none.
