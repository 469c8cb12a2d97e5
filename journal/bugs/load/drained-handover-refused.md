Replaced by [seals](../../decisions/seals.md), which three replicas sign.

# A true hand-over was refused once its records had been drained

Found by an independent, model-run test of big and busy terms, in two forms.

## How it showed

- **Ties.** Three peers held 4,500 posts of one timestamp. One crashed and three joined. Every peer then answered with 20 to 40 posts, unflagged, for good.
- **Lanes.** Two of five replicas were cut off while a word got lanes, and two others crashed. After the cut every peer answered with 0 to 8 of 60 saved posts, unflagged, for good.

The posts were still on five disks, in children that no reader went to.

## Cause

A hand-over that fewer than three neighbours have was judged by the shard's own records, and the drain drops exactly those. The offer was passed over, the replica
took a lease without it, and readers ignore a hand-over that three pages lack. The model took every honest hand-over to be credible, so it could not see this.
The fault schedules have 16 peers or more, whose standbys add the missing words.

## Fix

An offer that the shard's records do not bear out now gets an inquiry (`replica/inquiry.go`): the replica asks the children how much they hold, and follows their ties, since those can empty a child too.

- If it got no lease without the offer's senders, one record is enough, because that may be a saved post.
- Otherwise the children must hold about what would have called for the hand-over, and the senders' ration applies. This is what heals a network that has already lost one:
  the restart that upgrades a peer makes it compare with its neighbours, and hear the offer again.
- Until the children have answered, a replica that had no lease when it heard the offer marks that shard's pages `partial`.

| Option | Verdict |
|---|---|
| Three replicas sign a hand-over | Heals no network that has lost one, and after churn nobody can tell whether the signers were replicas. Not built. |
| Hold the lease back until the children answer | In a small network the children have the same replicas, which would wait for themselves. So the lease is given and the pages are flagged. |
| Copy any hand-over whose child holds a record | Anyone can write to a child, so one liar could buy 256 lanes with one post. The model's `CHILD_IN_EARNEST` is that. |
| Copy the children's records home | Keeps no pointer for later writes, and the holder would drain them again. Not built. |
| Only flag | The flag is in memory, so the posts would vanish with the last holder. |

**A first try that failed.** We asked about every passed-over offer at once, with an allowance of 512 empty children for each neighbour. The lab's inventors offer 256 hand-overs at a time to seven holders,
and the surveys swamped networks that are overloaded already: in three of the first 35 hand-over schedules posts waited 30 to 40 s and no term got lanes. Offers that leave nothing in doubt now share one slow pace.
Even a burst of 32 for each peer was too much, since it came with the flare's first seconds: seed 26 then saved its posts in 2.8 s at the median, against 1 s without inquiries.
An offer of 256 lanes also passed the check of its shape by counting as its own precedent.

## Cost

- No change of format or wire. An offer that is passed over costs one lookup and five small reads for each child.
- A joining or restarted replica flags a shard for which it has a lone offer, for about two round trips, or for as long as a child has no sure quorum.
- A hostile replica that pays 15 posts for lanes, or 512 for a range, can have them copied within its ration, and can keep the shard flagged by paying for more than that.
  While two others are away it pays one post.

A hand-over that none of the shard's seven holders has any more is not found again: nothing points to its children.

## Tests

`TestDrainedTiesOutliveACrashAndThreeJoins`, `TestLanesOutliveAllButOneOfTheirHolders` and `TestLanesThatMostReplicasHaveLostAreFoundAgain` (three to six peers) in `internal/node` fail without the fix.
The second did so in three runs of four, and only once its writer was stopped too: a live writer puts its posts back into the home, which makes the lanes credible again.
`TestReplicasThatLackAHandoverAreInDoubtUntilItsChildAnswers` and `TestAPostInTheChildBuysTwoInventorsNoHandover` are in `internal/lab/hostile`. `model/offers.pml` now has the drain.
