# A stranger could make a saved profile vanish

**Found by** an independent, model-run test of guards.

**How it showed.** A client wrote 4,200 profiles to `name:dan`, which handed Dan's to a child. It then wrote them to a "home" at that child's position. A minute later whole answers lacked Dan's profile, and he could not save it again.
In virtual time the same trick moved a tombstone away, so that a deleted post showed. One stray tombstone also kept a child from ever splitting.

**Cause.** A home is named by its position alone, and the store keys entries by position. A tombstone or a renamed profile fits any home, since it does not say where it belongs.
So the false home grew full and split, and its drain moved every record at that position to where no reader looks.

**Fix.**

- A position is a home's only if some record there names that home by its own terms. Otherwise it is a child's. Only the shard whose position it is may split, drain, or have repair pass a range by.
- A shard heeds only its own hand-overs. It counts, drains and folds only the records that were written to it, or to a false home if they fit.
- A child that is read while a false home's hand-over lies at its position flags its pages, and copies its records back from the false home's children. That heals what earlier releases did.

| Option | Verdict |
|---|---|
| Other positions for children | Needs a new wire and store, and heals nothing. Two children could still be ground to collide. |
| Going only by the shard that an entry was written to | The stranger writes Dan's profile to the false home first. It has the same key and sum, so the true write changes nothing. |
| Sending strays to their terms from the false child | A tombstone has no terms. |
| Readers follow false hand-overs | Every reader would have to, for good. |

**Cost.** No change of wire or store. A home that holds no live record of its own keeps its tombstones, where readers see them. A harmed child flags its first pages after each restart.

**What is left.** A false hand-over that an earlier release made takes the key of the child's own for the same range, so that child stays overfull.
Under those releases a false home could also drain by the child's own hand-over, if it won the race with the child's drain. That left no trace to heal from.

**Test.** `TestAFullFalseHomeErasesNoProfile`, `TestAProfileThatAFalseHomeHasMovedIsFoundAgain`, `TestAFalseHomeBringsNoDeletedPostBack` and `TestAStrayInAFalseHomeKeepsNoChildFromSplitting`.
