# Mimics of a silent word's newest posts kept its holders from voting

**Fixed.** A later run of 100,000 peers had "the" whole, and [a second cause](busy-holders-cannot-vote.md) for "a". **Found by** the audits of storms on 100,000 and 400,000 peers (seeds 9741 and 9731), after [three](first-searches-after-a-silence.md) [other](crowd-outruns-votes-on-silent-lanes.md) [cures](backlog-stops-votes-on-silent-lanes.md).

**How it showed.** 14 and 50 first pages of "the" were flagged and lacked its newest post, 56 s after the traffic. Each relay held its reader's call for 0.9 s, and then had no proven page.
By the word's share of searches, the two audits ask for about 12 and 50 such pages. So nearly all had failed, which no slow vote would explain: among 100,000 peers the word has only about eight lanes.

## Cause

We ran a storm on 600 peers with 250 posts a second for "the", and had each vote print its reads. Every vote asked the home for proofs, and then most lanes, about a few live posts that were always among the newest.

The storm's forgers sign tombstones for posts of their own that would have the date and the mark of a lane's newest post, and write them to the home. While the word is busy, such a post is off the page before it is due.
In a silence they all mimic the same few posts, for a minute. The home marks those until it has drained the tombstones, and the lanes mark them from then on. No earlier test of a silence had such an author.

A false mark should cost one round trip. For a vote it cost much more:

| What happened | Cure |
|---|---|
| A holder reads its own copy of the home, but asked its fellows for that copy's proofs. | It takes those from its own copy too. |
| Reads for proofs did not say that they were for relays. So they waited among the crowd at the busiest holders, and were refused. A vote with a result in dispute is no vote. | They say so, and count a quarter against the ration as the lanes' pages do. Any other reader's insist. |
| The home was asked first, and the lanes only when it had answered. | All shards that have marked are asked at once. |
| A root polled only when its own sample had ended, proofs and all, up to 0.5 s after the votes were in. | A root that has seen no writer polls beside its sample. That replaces the message by which it roused the holders. |
| The home's page had a mark for each of hundreds of mimics. | Equal marks in a row are sent once. A forger can still send different ones. |
| A reader that had begun by itself, and then got a page of five votes, still asked for proofs. | It does not for the posts of that page, whose voters have. |

That also explains what the earlier entries left open: answers that had the newest post and lacked the next, and a reader that asked the home again for "the proof of a mark".

## Test

`TestTheFirstSearchesForASilentWordAreWholeThoughItsPostsAreMimicked` has 280 members, three widths, and 300 mimics at the home. All readers come within a second, and no contact has seen a crowd before. These many answers lacked a post:

| | Seeds | 8 lanes: of 30 first pages | of 60 with dates | 32 lanes: of 60 first pages | of 120 with dates |
|---|--:|--:|--:|--:|--:|
| Before | 3 | 4 | 6 to 12 | 37 to 59 | 36 to 41 |
| The first five cures, without insisting | 6 | 0 | 0 | 4 to 11 | 15 to 27 |
| Readers insist | 2 | | | 2 | 15 to 17 |
| [Readers do not pay for the vote](voting-home-refuses-dates.md#fix) | 6 | | | 0 to 4 | 0 |
| The last cure | 6 | **0** | **0** | **0** | **0** |

The first five were not measured apart. With 8 lanes a vote now takes 360 to 530 ms, where it took 440 to 1,750 and two of seven failed. With 32 it takes 580 to 790 ms.
The slowest first page takes 1.04 s with 8 lanes, and 1.45 to 1.61 s with 32, of the 1.75 s that it may.

**Cost.** A holder's vote no longer hears its fellows about the home's marks, just as it never did about its posts. A reader with five votes shows a post that one lane has marked, as a reader that asked no lane does.

## Weighed

- **Marks that name the author,** so that no stranger could make one for another's post. They would be twice as long, and no two alike. And a lane with 64 tombstones at its top leaves its marks out, which puts its wider rivals' posts in dispute all the same.
- **Voting when the lanes fall silent.** A vote lasts for under 10 s, so it would have to be renewed until the epoch ends, whether or not anybody reads.
- **Turning to the holders sooner.** The first entry has that attempt. Those readers need the same proofs.

**Wrong guesses:** that the roots had forgotten the lanes, and that honest votes differed over pending posts.
