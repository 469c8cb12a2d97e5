# Four liars still decide what nobody signs

**Found by** reading the merge for counts that beat evidence, while [reads were made to hear all holders](../../decisions/hearing-holders.md).

**How it shows.** Four hostile holders deny a hand-over, claim a fold, or give an outline that makes a term younger. Posts are then missing with no flag, though honest holders answer in time.

**Cause.** A post or a tombstone proves itself, so one honest page is enough. These three are bare claims. A page has no seal for its hand-overs, so one honest holder beside four liars looks like one inventor beside four honest holders.

**Fixed for four.**

- Folds [are gone](../../decisions/lanes-that-last.md).
- An outline takes five holders that agree, or all of four if no more answer in time. The same holds among its keepers and among a reader's contacts. One honest answer thus beats four lies. The price is that one liar among five can withhold an outline, as one backdated post always could.
- A hand-over that under three pages show and under five lack is settled by its child, since a true one has signed records. The reader tries the oldest and the newest that each page claims, while it waits for a fifth page.
  It does so page by page: a liar could otherwise put two inventions around an honest holder's true ones.

At first it looked only into lane 1, and only at the oldest and the newest claim, all of which may be empty. It now tries the second oldest too, and reads all lanes, but over four only once the other holders are late.
The price is that an inventor who also stores a record in its child is followed while two holders are late, and can so flag the answer.

The rule before that waited for a fifth page, and then followed what two pages showed if it led to four shards at most. The new one has no such limit.

**What failed.**

- Following a hand-over on one page's word (b1fab174). The storm's inventors are among the holders of 6% of its shards, and whenever only four others had answered, their readers spent two more round trips in empty children. In one seed they were 6 of the 30 slowest searches.
- Discrediting a page that lacks posts which the others list was only reasoned. Four liars can list a post that they have just signed.

**Not tried.** Seals in pages. They take 288 bytes each, and their signers leave in time, so a reader could not tell an old seal from an inventor's spare keys. [Countersignatures](../../decisions/countersignatures.md) came later.

**Left.** Five liars, which are among the holders of six shards in a million if 5% of the members are hostile. To look behind what five deny would cost a round in every shard that has one inventor.

**Tried for five, and not kept.** A hand-over that five pages lack and two show was tried in its first child, and believed if four holders of that child listed a post. Two inventors can make no such post.

| Case, on twelve members in virtual time | Without it | With it |
|---|---|---|
| Five deny a child, or narrow four lanes to one, and two honest holders answer | wrong | right |
| The same child, and one answers | wrong | wrong |
| Two invent a child | 21 to 28 requests | 28 to 35 |
| Two widen a word's two true lanes to 64, and invent 40 more epochs | whole, with 21 requests | **flagged in 3 searches of 3**, with 570 to 2,030 |

Lane 1 lies at the same place whatever the width, so its true posts bear out any wider claim. To believe only what was looked into would leave five liars all the other hand-overs.
So it gave two liars a way to flag any word with lanes, and took from five only one of their ways.

**Tests.** `TestFourLiarsHideNoHandover`, `TestFourReplicasHideNoLanes`, `TestFourReplicasFeignNoOutline` and `TestAnInventorBesideTwoSleepersFlagsNoSearch`. `TestKnownBugFiveLiarsHideAHandover` shows the rest.
