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

## Wrong guesses

The model ([docs/model.md](../docs/model.md)) and the review found these before any run did.

- Reports from before a peer last changed its set seemed harmless. If the set changes and changes back, they retire
  a set that has been saving writes.
- A peer that was left out of its own group could take the group's word and forget its open sets, while others were
  about to use its earlier report. That split one range into two for good.
- "No majority for 25 s" seemed reason enough to re-form. It is not while live members still name the old set.
- An acknowledgement seemed safe to keep until the post was saved. Its replica can restart from an old disk meanwhile.

What only runs found is in [bugs-found-by-the-lab.md](bugs-found-by-the-lab.md).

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
