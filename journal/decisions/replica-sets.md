Partly replaced by [voters](voters.md): sets whose only voters are their five replicas.

# Replica sets without consensus

**Problem.** Sets change every two minutes in the storm, views of them differ for seconds, and an answer that
lacks a saved post must never go unflagged.

## Options

None of the losers was built; the figures beside them are arithmetic.

| Option | Why not |
|---|---|
| Paxos for each range | Ranges split and merge with every join and leave, so groups would too. It also does nothing against two hostile replicas of five. |
| Read and write quorums that must name the same five | A read fails whenever views differ. Routes name the replicas' own five only 94% of the time in the storm, and the target is 99%. |
| A lease on completeness | Chosen. |

The promise gives 10 s between "saved" and "findable". That slack is enough for each replica to prove, every few
seconds, that it has everything saved before some moment. Reads then need no agreement on the set at all: any three
peers with a lease will do, and one honest one is enough. Only writes and renewals need matching sets.

Renewal and reconfiguration became the same step, a greatest fixed point over the neighbours' reports, so there is
no separate change protocol that runs rarely and rots.

## Tags, not summaries, in heartbeats

The starting design had heartbeats carry summaries. Under load two replicas are always a few writes apart, so every
heartbeat would have started a comparison, and finding one scattered difference cost 1.1 KB
([summaries.md](summaries.md)), four times the posting. A log of 8-byte tags costs 8 bytes. Summaries are used only
for a new neighbour or after 6 minutes without contact.

## Sets that were never used

After a power cut to all of 200 peers, with half of them back 35 s after the rest, 55% of stretches ended up `partial` for a day. It looked like
overload, but it happened at half the true rates too. Evictions and returns arrive one by one, so each stretch named up to 23 sets. Restarted peers need all
five members of each as witnesses, and some members were dead when the set was named, or never named it.

| Option | Verdict |
|---|---|
| Count a member that never named the set as a witness | Not built. It cannot be told from one that has forgotten the set, and that gives a silent gap. |
| Wait until the view has been calm for some seconds | Not built. Evictions come in waves 12 s apart, and the sets between waves hold dead peers. |
| Propose a set, and name it only when that would give a quorum | Chosen. It needs no new safety rule, since a peer may always be late to follow its view. |

In the same run, 81% of stretches then had a lease 5 s after the second half returned, against 37%, and 9% stayed in doubt. About half of those
had lost a replica for good while it was down. The rest come from sets named by peers that still had a lease.

That left a race. With half of the peers down for a further 35 s and two lost for good, 9 to 11% of the ring stayed in doubt, where the two losses explain under 3%.
When the half returned, all members of a passing set proposed it, some confirmed it, and the view moved on before the rest did. Those can never be its witnesses.
Waiting for calm does help as a condition on proposals, which already keep dead peers out: with 4 s of it, 3%, 5% and, at twenty times the load, 2% stayed in doubt.

    murmur-lab run faults --mode virtual --peers 200 --load 1 --for 160s --set data=10 --set faults=KINDS   # all kinds that process mode has

## Wrong guesses

The model ([docs/model.md](../../docs/verify/model.md)) and the review found these before any run did.

- Reports from before a peer last changed its set seemed harmless. If the set changes and changes back, they retire
  a set that has been saving writes.
- A peer that was left out of its own group could take the group's word and forget its open sets, while others were
  about to use its earlier report. That split one range into two for good.
- "No majority for 25 s" seemed reason enough to re-form. It is not while live members still name the old set.
- An acknowledgement seemed safe to keep until the post was saved. Its replica can restart from an old disk meanwhile.

What only runs found is in [bugs-found-by-the-lab.md](../measurements/bugs-found-by-the-lab.md).

## Two liars and a loss

A set without a majority is re-formed after 25 s, unless two of its members name another set: they and an unheard third might be serving under it.
On 20,000 peers some writes were never saved, all on a few sets with two peers that lie about sets. Once such a set loses a member, the liars' word puts re-forming
off for ever. In a test the post was still pending after five minutes. No smaller run had shown it, since it takes about a thousand sets to get one such pair.

| Option | Verdict |
|---|---|
| Count only dissenters who name the same set | Sound, and enough against the lab's liars, who name random ones. Accomplices would simply agree. |
| Ask for proof that the third is alive | Sound, but the overlay has no such proof to pass on. Not built. |
| **Heed dissent for a minute** | Kept. |

The last rests on an argument and not on the model. Dissenters are heard by polls, which go both ways and carry each side's writes whatever set it names. Honest ones
that are in touch for 85 s have therefore exchanged views many times, and if they still differ they hold our writes all the same. Cuts are guarded by standing, not by this rule.

## One liar and two naps

**Problem.** In the storm 1.5 to 2.5% of answers were `partial`, and the slowest 5% of posts took half a minute or more. A dump of every stuck stretch showed
that the longest had no three naps. They had two, and a hostile replica whose reports never counted: its pulls held forgeries, its copies never ended, or it
listed invented sets. About one set in eight has such a member. Once the range re-formed, its members took on the invented sets, and the doubt would have lasted a day.

| Option | Verdict |
|---|---|
| Evict replicas that fail every copy | Not built. The peer refutes that with a new record, so neighbours would need a ban that they agree on. An overloaded honest peer fails copies too. |
| Excuse comparisons that are older than our own lease | Not built. It would cover the silent replica, but an honest one can acknowledge an entry that it has held for long, without logging it again. |
| **Count one caught liar as a witness** | Kept. Only a reply that no honest peer gives counts as proof, and the liar could have been a witness at will. |

    murmur-lab run storm --mode virtual --peers 1000 --seed S --for 90s --set data=50 --posts FILE

| | Seed | `partial` | Lacking, flagged / silent | Saved p95 | Saved p99 |
|---|--:|--:|--:|--:|--:|
| Before (ee5700b) | 5 | 1.58% | 3 / 1 | 57 s | 105 s |
| After | 5 | 0.26% | 0 / 0 | 2.4 s | 8.9 s |
| | 6 | 0.49% | 0 / 0 | 4.0 s | 7.4 s |
| | 7 | 0.27% | 0 / 0 | 3.1 s | 10.7 s |

On 500 peers, seeds 8 and 9 flagged 0.06% and saved in 1.2 and 1.4 s at p95. Seed 5 has three naps in one wide range, and flagged 1.4% with 5.3 s.

An attacker who tells no provable lie, and just names another set, still has the old effect. That is two of five hostile or absent, plus one, and so beyond the promise.

The p95 still misses 2 s, and leases are no longer why. At any moment about 8% of replicas give no acknowledgement: 5% are frozen, 1.3% asleep and not yet evicted, and 1.7% hostile.
Three of five are then out on 0.45% of shards. A post has about 17, and half of those spells outlast 1.6 s, which makes 4% of posts (an estimate).

The same dump showed that re-forming often took 40 to 50 s and not 25. Each eviction reaches the members a moment apart, and that passing dissent started the wait again.
A member that has come round reports every set that it served under, so its dissent is now forgotten.
