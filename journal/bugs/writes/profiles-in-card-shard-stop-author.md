# A stranger could keep any author's posts pending

**Found by** an independent, model-run test of guards.

**How it showed.** A client wrote 4,200 profiles to the shard of Ana's card. Her next post that had to save the card stayed `pending` for good.

**Cause.** A card's shard is one of people, and a replica cannot tell it from a name's, so it takes any profile. It split, and redirected the card to a child, which holds no cards.

**Fix.** A home splits only if [one of its records names it](false-home-erases-profile.md), and a card does not count. A writer has a card stored at its home in spite of any hand-over, which heals the shards that have split.
The replicas' duties to save cards go the same way.

**Cost.** None. A stopped author saves again once her own peer is upgraded.

**Test.** `TestProfilesInTheShardOfACardStopNoAuthor`.
