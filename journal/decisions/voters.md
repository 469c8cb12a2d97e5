# More members vote than store

**Problem.** From 435 members on, a set that lost three replicas saved nothing until one returned, and a post needs some 17 sets.
In one storm on 1,000 peers 6.9% of posts waited over 30 s for that, and part of one range saved nothing for over eight minutes.

All runs below are in virtual time, one a seed. A probe looked at 6,000 points of the ring each second, and printed the holders' histories wherever no three could acknowledge.

## Options

| Option | Outcome |
|---|---|
| Let re-formed sets save on a share of a census | Shares of different tables need not overlap. It gave wrong answers in 5 of 3,600 stories. |
| 31 witnesses license each peer | It held among honest peers. One lying witness silenced 71 of 100 honest sets in a simulation, and the repairs cost most of the gain. |
| Seven voters | Built, as `ring.Voters = 7`. |
| **Nine voters** | Built. Nobody saves without most of the old voters, so no timer or census is part of the argument. |

    murmur-lab run storm --mode virtual --peers 1000 --for 2m --seed 11 --posts FILE --set data=10 --set warmup=20s --set lead-in=5s

| Voters | Saved: p95, p99, p99.9 | Flagged, of 9,336 | Membership, kbit/s a peer | Polls, bytes/s a peer | Repair against lost | First stop in `nightfall --seed 1` |
|--:|---|--:|--:|--:|--:|--:|
| 5 | 4.8, 33, 47 s | 37 | 14.2 | 647 | 3.5 | 84 s |
| 7 | 3.7, 6.5, 11 s | 11 | 16.3 | 849 | 4.5 | 48 s |
| 9 | 3.7, 7.6, 11 s | 11 | 19.0 | 1,181 | 4.7 | under 16 s |

That storm does not tell seven from nine. The last column does, since four neighbours fell asleep together there.
A simulation of naps with 0.8% silent liars held 0.3% of posts for over 30 s with seven, and 0.03% with nine. The target is 0.1%, so nine it is.
With nine, three minutes on 2,000 peers (seed 21, `data=5`) saved 99.9% of 4,345 posts within 10.9 s, and stopped no range for 10 s.

## The range that stayed stuck

`murmur-lab run nightfall --mode virtual --peers 1000 --for 15m --seed 1 --set data=10` has a silent, a flooding and a misleading peer within seven places.
Three minutes in, four of their honest neighbours fall asleep. Four things then kept the range from recovering.

1. **All owed sets had to be satisfied at one moment,** and each further nap added one. Now each debt is paid by itself.
2. **A caught liar counted as a witness only while the lease was in need,** and a re-formed set's never is. Sets with two honest members so stayed owed with everyone awake.
   No roll call ended that, since it never heard the three. Now a liar also counts while a set is owed.
3. **A set that owed anything saved nothing.** Now only one whose voters have not closed it does.
4. **Stand-ins forgot.** This showed only once the others were mended. The sleepers' return pushed their stand-ins out, who dropped the stretch two minutes later.
   Sets with those voters could then never be closed. Now they forget only when three replicas say that they have gone on.

With all four mended, the first ten minutes at a fifth of the load stopped ranges there for up to 245 s, and all had recovered by 8.5 minutes.
Sets that were passed over must still be closed at one moment, and every voter lists each set that it named meanwhile. Beside three liars each takes four of six honest voters.
Remembering closures would cure that, but needs rules that the model lacks. Counting a second liar's vote was rejected: two groups of three honest voters could then each go on.

## Sleepers that wake together

On 100,000 peers some ranges stopped for 25 to 30 s when all sleepers woke at once. Six of ten neighbours waking together stopped none of twelve small networks for over 1 s.
`storm --peers 300 --for 20s --seed 2 --load 0.3 --set sleepers=40% --set event=none` did stop one for 28 s. Some twenty returners, who need no turns, came before its old voters,
and those no longer reported on it, probably because it had left their small tables. Tables are far wider at 100,000, so the cause there is still unknown.

## Sets that stayed proposed

Partners' proposals counted only after 4 s without a change among the 30 nearest members. The eviction that made the proposal was such a change, and in a storm the next often came within those seconds.
The calm guards against sets that nobody can witness, which takes restarted peers or a re-forming. Steady peers' proposals now count at once. Its gain in the storm was not measured by itself.

## What the polls cost

These are on 300 peers for 50 s, seed 12, with no event. A count by cause showed that half of all polls were early ones, after a change of set or for an ageing lease.

| Change | Polls a second a peer | Bytes/s | Kept |
|---|--:|--:|---|
| Nine voters | 2.27 | 1,133 | |
| Early polls only to partners that have yet to agree | 1.82 | 962 | yes |
| That, and no spare voter is asked while in need | 1.75 | 934 | no: too little gain for a slower change beside a stall |
| Those, and no votes from partners that are polled anyway | 2.06 | 967 | no |

Of what is left, about 45% is packets' overhead and resends, 24% reports, and 12% tags of new entries. Polls are 43% of upkeep.
Polls that go both ways in one exchange would save some 4% of upkeep (computed), and the answering side would learn nothing about when the other's report was made. They were not built.
Naming peers in reports by short tags would save some 6%.

## Wrong guesses

- **A debt's date could be taken from any fellow.** One lying voter called the sleepers' set nearly a day owed, and whole answers then lacked their post. An independent, model-run test found it.
  It then did the same with two accomplices from elsewhere on the ring, until only replicas' word counted.
- **Owing is always better than waiting.** A sleeper woke with a set that the others had retired hours before, took it for a debt, and began the range's day anew.
- **A peer may drop its debts when a quorum does without them.** Not if it has also skipped sets because its own lease covers them: that lease covers them only together with its debts. Story 59 caught it.

## What still stops ranges

In `full-tables --seed 3` with `data=5`, ranges lacked a write quorum for 0.7% of their time. Three fifths of that was single samples, as when a set changes: voters evict up to 1.5 s apart, each after a probe of its own.
The outages of over 3 s that we read had three replicas stalled or asleep. Yet 10% of posts took over 2 s, so most of those wait for no lease.

A harsher storm shows long stops on one core:

    murmur-lab run storm --mode virtual --peers 200 --for 4m --seed 1 --load 0.2 --set data=3 --set nat=0% --set hostile=12% --set sleepers=30% --set event=none

Twenty ranges there stopped for over a minute. Those that we read had lost five voters. One stayed re-formed after all had woken.
A set that it named meanwhile had three hostile voters, and two of its honest ones listed some fifteen more sets, so that their votes did not count. [That cause](hostile-voters.md) has since been mended.

| Tried or weighed | Outcome |
|---|---|
| A set that a voter left a term before the peer's lease began needs no closing | `voters.pml` holds with it. Ranges were stopped for 1,709 s in all, against 1,734 s (two seeds of 90 s, `hostile=10%`, `sleepers=25%`, `stalls=10%`). Not kept: too little for a rule of safety. |
| A replica whose sets cannot be closed still counts as a copy | Not built. Voters that have forgotten a range could then outvote the replicas that know its past. |
| A set needs no closing if five voters of the last active one never named it | Not built. Lists do not say which set was active, or who named one and who only heard of it. It is the most general cure that we know. |
