# One barrier for what earlier releases left undone

**Problem.** [Late terms](late-terms.md) had two wrong answers left, each with a test.

1. A word was flagged on the word of three upgraded holders of an author's shard. So it had no flag until three had come to the post, or if three had been replaced by newcomers.
2. One replica could give its fellows a post that was deleted before its term existed. They then listed it, and whole answers showed it.

## The missing flag

A word's replicas cannot know what they lack, and no message can reach them before their first answer. So any design in which the flag has to *arrive* has a window. The flag must be there from the start, and be lifted by evidence.

| Option | Verdict, by reasoning |
|---|---|
| Flag on one holder's word, if it shows the post | Keeps the window, and lets one liar flag any word. |
| Readers derive the old terms | `obrien` may have been split anywhere, and `#web3` may have been `#web3.N` for any N. |
| A term takes the post on its author's shard's word, with no loan | Quicker, but three neighbours then have no rate, and it keeps the window. |
| **Flag every word until the whole ring is done** | Built. |

We had rejected the last as too dear. That was while peers upgraded one at a time, so the flag could have lasted for months. They now upgrade together, and cards already had such a walk round the ring. The two now share it.
The notes that travelled with copies, the field for them in Fetch, and the flags for late terms are gone.

Widening that walk from unknown ids to all words made its weaknesses matter:

- **One member could stall it or end it.** It now takes the median of a range's five replicas, and each answers only for ranges of which it has a lease.
- **One fellow's word began it, and went round the ring.** In any network, one liar could then have flagged every search. Now only a peer without a lease heeds that word, as a newcomer is at its first poll. Its walk ends at the first step unless its neighbours are migrating too.

An independent test then found both ends of the barrier wrong:

- **It ended without absent holders.** A re-formed set had a lease and no old post, and said that it was done. Now a flagged range counts only at members that held it when they were upgraded. Requiring an unflagged range of everybody would have let three deaths flag the whole network.
- **It never ended** beside an author who used the whole rate, or whose shard was flagged, since a gate then lends nothing. When a pass gains no loan, holders now file the posts under their late terms and visit those replicas, who copy what three members show.
  That gives three members no new power, since returning ones already have it. We also weighed carrying the owed terms round the ring, so that only those stay flagged. Lists of unequal reach have no median that two liars cannot spoil.

**Cost.** After an upgrade from the first four releases, all searches for words are flagged until the author with the most such posts is done: a period for each rate's worth. `brien` used to be whole meanwhile. Searches by author are not flagged.
The fifth release's stores begin no migration, unless they have work left from it. If they all did, three hostile neighbours anywhere could flag a whole network for good at its next upgrade.
So a network that is upgraded again in the middle of the fifth release's migration is flagged only near those stores. The changelog says to let that finish.

Later, visits [came first](../bugs/writes/migration-takes-many-periods.md), and the walk came to [carry losses](../bugs/searches/accepted-loss-ends-migration.md).

## The deleted post

| Option | Verdict |
|---|---|
| Readers check every such result | [Tried](../bugs/writes/deleted-post-under-late-term.md): 250 kB a page. |
| Copy only after a sure answer from the author's shard | In a small network that shard's lease can depend on the same copy (reasoned). |
| Copy, flag, and check afterwards | One liar could keep a word flagged with a stream of old posts (reasoned). |
| **Check first, for up to 2 s. If unsure, copy, flag the pages that have it, and check again** | Built. A tombstone that is found is stored under the late term, and spreads. |

**Cost.** One read for each copy of a post of formats 1 to 3 under a late term. Further readings are [0.8% of the terms](terms.md). Posts of format 4 sign their rules, and cost nothing here or at the reader.

**Tests.** `TestALateTermIsFlaggedThoughUnderThreeHoldersWereUpgraded`, `TestTwoLiarsNeitherShortenNorStallTheMigration`, `TestALiarCannotBeginAMigration` and `TestOneReplicaCannotSpreadADeletedPostUnderALateTerm`.
