# One replica could replace a profile on a reader with an unsigned card

Found by an independent, model-run test of crashes, hangs and guards.

**How it showed.** A reader was asked for the profile of a "key" that was really the id of somebody's card. One replica answered
with that card, which anyone can make. From then on the reader showed an empty, unsigned profile for the card's owner, unflagged,
across restarts and later updates.

**Cause.** The reader verified records but never asked whether the shard could hold them, and a card needs no signature. It was
stored as the last seen profile of its author, and since kinds rank first, no profile ever superseded it.

**Fix.** `pool.take`, through which every record from another peer passes, applies `Entry.Check`, the rule by which replicas accept
writes. A stored record that is no profile now counts as none and is overwritten, which heals readers that were hit. The version that the card
overwrote is lost, so such a reader starts afresh for that key.

**Cost.** The terms of each new post are worked out once more in a search.

**Tests.** `TestACardDoesNotReplaceAProfile` and `TestAStoredRecordThatIsNoProfileHidesNone`. The lab's forgers now try it too.
