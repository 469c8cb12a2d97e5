# Deleting what an author's shard has lost

## The problem

Only the author's shard leads from a key or an id to a post's terms. When its range has a [loss](dated-gaps.md), the words, which lie on other members, go on showing the posts. We call those *strays*.
Everything inside a peer took a loss for whole, so [a purge was saved on an empty list](../bugs/purges/purge-saved-while-posts-stay-after-loss.md), and `leave` then erased the secret.

Two things are needed: a way to the strays, and a moment at which the purge may say `saved`. No member knows which words an author has used, so any right answer to the second has heard from every range.

## Options

Only the last was built. The figures are computed, for 400,000 members and 2 million authors.

| Option | Verdict |
|---|---|
| Never end a purge under a loss | Safe, and useless: a loss lasts for good, and the posts stay. |
| Name the gap, and let the member insist | The posts stay, and then nobody can delete them. |
| Each word's first replica looks up its authors' cutoffs now and then, as it does for leftover profiles | It stores posts of some thousands of authors, so at one read in 20 s a pass takes a day or two. Nobody learns when all are done, and it gives no way to one post by its id. |
| A reader that is shown a post checks its author's recalls | Another read for each author of each page, and only to find that there is no loss. |
| Flood the cutoff down a tree, and gather the acknowledgements | Seconds, but one hostile member acknowledges for its whole branch, and any key can make every member go through its store. |
| The words' holders put the strays back into the author's shard | The best result: `from:`, exports and threads are whole again, and it is paid once for a loss. But every member must hear of every loss, which three hostile members can declare. Each post needs a loan, at 30 a minute for an author. A half-finished delete comes back as a post. And a purge needs a barrier round the ring, like the migration's, that runs anew for each loss. |
| **The author's device asks every range** | Chosen. It trusts nothing new, writes nothing but the deletes, costs nothing until an author with a loss deletes, and ends with a quorum's word on each range. |

Putting back is what we would build next. It would use the same scan of a store, and the device's search would remain as the proof that it is done.

## The design

- A listing has a `wire.Completeness`, whose zero is unknown. Its caller must say what it does about a loss.
- `Seek` asks a range's replicas for one author's records under any term. Each goes on to the end of its stretch, with a quick read's work at most, and says how far it got. The device goes on from the third highest, so two liars can neither skip a part nor stall it. Records prove themselves.
- A range in doubt is waited for. One with a loss is not: no search shows what it lacks.
- A purge seeks after its cutoff, and again until it finds nothing new. The second pass also catches a post that a hand-over moved past the first.
- A delete or an edit first reads one word of the version that it knows. Any later version has left a trace there, so the ring is asked only for an unknown or outdated post. While the shard is only flagged, an outdated post's delete waits.
- The loss may have taken an earlier purge, and with it the knowledge of its epoch. So the new epoch exceeds that of every listed post, and a stray's epoch does not spare it.
- Any key in a lost range can set a gateway seeking, by deleting made-up ids. So a peer has 16 such rounds for all authors together, and they wait in the line for upload. At first they did not: at 256 kbit/s, 25 such deletes left 8 or 9 of another author's 10 posts pending.

## Cost

A pass takes one round for each member, 16 at a time. At 400,000 it would be about 3 hours and 700 MB, and a restart begins it anew. A purge that finds strays makes two. Each stray's delete takes a slot of the rate.
That is dear for a phone. It falls on the few authors of a lost range, and on many after a mass loss.

## What is left

- Searches by `from:`, fetches by id and exports still lack the strays, and name the gap.
- If a post's author's shard and all of its words are lost, and only a word's holders return after the purge, it shows again until it is restored to its author's shard and meets the cutoff. We had thought that it stays. In two runs it showed for 36 and 38 s, under a flag or a named gap (`TestAPurgedPostThatReturnsWithItsWordsHoldersAloneIsDeleted`).
- A delete can miss a lost edit if the shard still has an older version, and has the loss in a child. [Under a flag](../bugs/purges/delete-misses-an-edit-under-a-flag.md) it did too. A purge finds that.
