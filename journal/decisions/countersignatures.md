# A fellow countersigns a page's hand-overs

**Problem.** One page shows a hand-over, four lack it, and two holders are late. That is an inventor beside four honest holders, or an honest holder beside four liars.
So the reader looked into the children, and into all 64 lanes if so many were claimed: 320 lookups, as many reads, about a second, and mostly a flag.
That was eight of the 99 slowest searches at full size. In `tail-rare` with seed 1, about 20 of the 26 searches that were flagged or took over 360 ms looked into invented children, and 12 of those into 64 lanes.

## Options

An inventor can imitate any state that an honest holder may be in. So every option comes down to whether an honest holder always has something that one liar cannot make.

| Option | Verdict, by reasoning |
|---|---|
| Look into a few lanes of every claim | [Tried before](reading-beside-lanes.md#what-failed). Four liars then hide a lone post. |
| The page shows the stored seal | Its signers leave, and many hand-overs have none. The reader must then look everywhere for a claim without one, and the inventor shows none. |
| A holder without proof says so, and the reader then looks everywhere or flags | As safe as before. It would gain as much in the lab, but only because the lab's inventor would not say so too. |
| Holders put a marker into lane 1 | Anybody can store a tombstone there. |
| The holder names a lane that has a post | One liar cannot forge that. But holders would poll empty lanes, and the post can be deleted. |
| Every seal is renewed as holders change | The commonest word gets 29,000 hand-overs a year. |
| **A present fellow's signature of the widest hand-over** | Built. It is one signature for each shard, and the method to ask for it was there. |

It need not be the hand-over that is claimed. It shows that the shard has some, and how wide, and the look into the children does the rest as before.

A claim without one is still tried, in its first child, and there it takes a post. A child stores a post only if its parent's quorum leads there, so one liar cannot plant that, as it can a tombstone.
That look costs the liar's readers a round. Without it, a holder that had just restarted could lose its readers all of a busy word's past. It now gives contacts a ticket, as other reads do.

## What it gains

These are `murmur-lab run tail-rare`, in virtual time, with about 2,100 searches a seed. Old is ebb0a337. Both lack the later fix for leases, so they count no flagged page's hand-overs.

| Seed | Over 360 ms, %: old, new | Over 400 ms, % | Flagged, % | p99, ms | kB |
|---|--:|--:|--:|--:|--:|
| 1, which guided it | 1.04, 0.52 | 0.80, 0.42 | 0.75, 0.33 | 361, 313 | 70, 68 |
| 7101 | 0.63, 0.58 | 0.34, 0.49 | 0.34, 0.39 | 302, 305 | 71, 70 |
| 7102 | 0.54, 0.32 | 0.32, 0.23 | 0.45, 0.36 | 291, 284 | 70, 74 |
| 7103 | 0.33, 0.19 | 0.14, 0.14 | 0.14, 0.05 | 294, 292 | 74, 74 |
| The three new ones | 0.50, 0.36 | 0.26, 0.28 | 0.31, 0.26 | 294, 294 | 72, 72 |

**On new seeds the gain is within the noise.** Seed 1 has several inventors close together beside stalled holders, and the others had one slow search through 64 lanes between them. No slow search with the change had over 200 lookups.
So it removes a rare second of waiting, which a liar could cause at will. We had guessed from seed 1 that it was most of the tail for rare words.

The cost is a signature of 96 bytes on each page with hand-overs. And a look into one lane begins at the fourth page, where one into 64 waited until the holders were late, so 95% of searches have one round of lookups, and not 97.

## What is left

- **One corner is worse.** Say that none of the six other holders has signed, since four lie and two have never answered, and that the first child of each tried claim has no post. The reader then misses the posts, where it used to find them (`TestKnownBugLanesThatNoOtherHolderEverSignedHideALonePost`).
  We nearly dropped the design for that. But such a holder has its lease from the liars alone, and by withholding it [they had always won](../bugs/hostile-peers/four-liars-deny-a-lease.md), even beside three honest holders. That is fixed with this, so they win in fewer cases than before.
- A shard with true hand-overs gives its inventor a countersignature too. It can then claim as many lanes in other epochs (`TestKnownBugOneTombstoneLetsAnInventorFlagAWord`).
- Two liars second each other.
- Five liars still deny a hand-over. A countersignature could refute them, but two inventors would then cost every reader of their shards a look.

**Tests.** `TestOneInventorSendsAReaderThroughOneLane`, `TestOneTombstoneLetsNoInventorFlagAWordWithoutLanes`, `TestFourLiarsWhoSignNothingHideNoLonePost` and `TestAHolderThatRestartsHasItsLanesCountersignedAgain`.
