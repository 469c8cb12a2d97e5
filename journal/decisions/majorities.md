# Only a majority goes on

**Problem.** A peer was whole with 72% of its baseline, saved writes with 40%, and after a day started over with whomever it heard. Tests showed four wrong answers from that.
After a day both sides of a cut answered unflagged without each other's posts. Some of the small side's posts stayed unfound after the heal. Copies of two peers among eight made a second side.
And returners hid that a network had doubled. The shares also cost a lot: losing a third flagged every answer for a day.

## Options

| Option | Outcome |
|---|---|
| Switch the day off | Three of twelve stay pending and are mended by the heal. But nothing ends the flags after a true loss. |
| Witnesses that vote for each absent peer | Held among honest peers. With 5% liars, 71 of 100 simulated sets saved nothing, and the repairs cost most of the gain. |
| Keep 72% and 40%, and let only a majority start over | Would end the first two wrong answers alone. Not built by itself. |
| 62% and a majority, and an operator's word for the rest (kept) | The same overlap of 12 points. A network that loses a third stays whole. |

The price is that an even half, and a remnant of 40 to 50%, now waits for its operators where it used to save.

These rules became needless, and went: the halved rate during a split, the signatures by which a small side's members vouched for each other,
the break after a day switched off, and the struck making up a side's 40%.

## The operator's word

A peer retires a member once most of those who would be left have been told. A signed order that spreads from one peer would be handier, but one liar could then split the network.
A minority may not retire just some silent members, and count again: the dead may have helped a living member beyond the cut to drop the survivors.
So a peer without a standing needs the word on all that it misses.
At first it took its fellows' words without its own operator's. A test then cut one honest member off with two liars, who retired the other 17 for it.

## What the model found

- **That is still not enough.** A network drops member 1, and is then cut. The majority seats 1 again and dies. The minority rightly retires every member that it knows of, and 1 goes on beside it.
  No rule can know whom the dead have seated. So a minority's word must mean that nothing else runs, and the command's help says so.
- **A start over could be taken back.** Part of a majority dropped the minority. The rest met the minority first, and took their strikes back. A third cut left two sides split, one of them on voters that had no side themselves.
  Such voters now count for no kind of split. With that rule all sequences of three cuts and any number of days held at those weights (4,060,384 states).
- **A higher share for sides that have struck each other,** 75%, had no failing mutant at any of the bounds that were tried, and was removed.
- **Fourteen mutants passed** at the old weights, which were tuned to the old shares. Ten fail at new ones. Four rules are kept without a mutant.
- **Random weights break both the old and the new shares** when two crowds more than double a network. With 62, 38, 61 and 49 each old bloc seats a different crowd, and both then have a majority.
  With 93, 7, 66 and 83 one is even whole. The old shares fail at 72, 28, 99 and 30. The model's newcomers never enrol, and its tables learn nothing by hearsay, so real peers have seconds for this where it has for ever.
  Seating nobody while voters list an eighth more did not close it.

## Two crowds

[Two other rules](../bugs/load/two-crowds-two-sides.md) have since ended this.

We took that last failure for an artefact of the model. It was not. Its steps were played on the code's own states, with random sizes and some steps left out, and in 12 of 1,500 stories one side was whole while the other saved. Each had only one cut.

In all twelve a first crowd had been seated, and its votes seated a second. A cut then left it with a few old members who had never heard of the second. Newcomers did not say how many they list, so those few took themselves for most of the network.
Every borrower now says so, and none of the 1,500 fails (`TestNewcomersTellOfTheCrowdThatTheyHaveHelpedToSeat`).

The model still fails. These are the sets of weights, of six, at which a side is whole beside another with a level:

| Rules added | Fail |
|---|--:|
| None | 6 |
| 1: a newcomer has no vote on dropping a member | 5 |
| 1, and 2: nobody is seated while voters list an eighth more, and 3: an entering voter's dissent counts as its silence does | 3 |
| **4: newcomers say how many they list** | 5 |
| 3 and 4 | 3 |
| All four | 0 |

Only the fourth is built. No story of the code's states needs the others, and each of them slows seating or dropping, on which a growing network depends. Whether all four also keep two sides from both being split was not searched.

## A peer that comes back unawares

A cut of nine peers healed after 62 minutes, and one of the four had a standing with no break. Evictions are forgotten after an hour, so its record could come back with its fellows', and no voter had anything against it.
It could have vouched for a range that the five had re-formed. The old shares hid this in even cuts, where both sides were split and so had breaks.
A vote now says when the asker was last taken back, and a peer that had no standing takes a later date than its own for a break.

## Nobody left to lend

When all eight peers resigned at once, each borrowed the others' last seconds of standing, and all ended as borrowers. The search for a baseline ran only for peers without a table.
It now also runs when a census hears every voter, and all of them borrow.

## Large networks

From 435 members on no re-formed set saves, so a lease is proof enough, and a split need flag nothing else. In a prototype, 52 of 150 peers with sparse tables vanished:
flags on words that kept three replicas fell from 420 of 492 to none. Near 435 the other side may take itself for small, so a peer relies on this only from 512 on, and on its voters' word for the next day. A test showed that one sample of six soon gave that word where 42% of the voters did not, so it is added up over censuses.

That was wrong among liars. Both halves of a cut had a standing with 40%, and one voter that reached both made five of nine on each: one half saved, and the other answered whole without the post.
Flagging unless seven voters are present would bear two liars, but leaves 19% of ranges whole when 42% are lost (computed). Instead the roles are swapped in a large network:
a majority answers, and only a whole side saves, which is the usual overlap of 12 points. It costs little, since with 38% lost about 1% of posts find all their sets (computed).
One liar could also vouch for the past of a range whose holders were all beyond the cut. So a split still flags every range that has lost three replicas, whatever its lease says.

## What is left

Copies of two of eight no longer make a second side. But their originals still save with a third replica until their standing runs out, and the far side then renews on two old disks.
To that side it is the same as two laptops that start at new addresses while a third stays off.
