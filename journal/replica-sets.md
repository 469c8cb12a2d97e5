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
heartbeat would have started a comparison, and finding one scattered difference costs 1.1 KB
([summaries.md](summaries.md)), four times the posting. A log of 8-byte tags costs 8 bytes. Summaries are used only
for a new neighbour or after 90 s without contact.

## Standbys

Copying on demand was not built. A stretch holds about 2.5 MB at the storm's density, and at the repair budget of
the survivors that takes 15 to 40 s on top of the 12 to 14 s of an eviction, against a goal of 20 s for both. Two
warm standbys cost 40% more disk and about 10 KB a post.

## Wrong guesses

The model ([docs/model.md](../docs/model.md)) and the review found these before any run did.

- Reports from before a peer last changed its set seemed harmless. If the set changes and changes back, they retire
  a set that has been saving writes.
- A peer that was left out of its own group could take the group's word and forget its open sets, while others were
  about to use its earlier report. That split one range into two for good.
- "No majority for 25 s" seemed reason enough to re-form. It is not while live members still name the old set.
- An acknowledgement seemed safe to keep until the post was saved. Its replica can restart from an old disk meanwhile.

What only runs found is in [bugs-found-by-the-lab.md](bugs-found-by-the-lab.md).
