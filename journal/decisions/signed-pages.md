Partly replaced by [four-votes](four-votes.md): how many votes prove a page.

# Pages that their holders sign

This replaces quorums of relays, the pull, and contacts that relay a flare.

## The problem

A page that did not prove itself took four relays, at the reader and at every level of the tree. Who had named a relay mattered, so there were sponsors, voices and suspects, and three bugs had been fixed in them.
Four hostile relays could still hide posts. Slow tags and people were the slowest relayed searches, and relays had two ways to refresh.

## The design, case by case

| Case | Answer |
|---|---|
| Holders never have quite the same list | Each signs its own. A ballot shares the references, and a vote is a set of bits. |
| Tombstones | A signed list needs none: a deleted post is one that four lists lack. So no marks travel, however many there are. |
| A post that divides the votes | It is left out, and the page is dated before it. An old one spoils the ballot until the copies agree. Six votes always decide. |
| Lanes and children | A reader could not check 64 more sets. So the home's holders read them, and vouch for the whole. They could hide a hand-over before, too. |
| Age | Relays add it up, which needs no clocks. The votes' date bounds a hostile relay. A page must pass both. |
| Paused clocks | As before, a third peer must bear out the reader's time. With rumours two relays can answer before any contact, so the reader waits for one route. |
| People | Lists are in the order of rank, and count up to the first that is cut. Votes for two versions of one person never make that person absent. |
| A liar's short or stale vote | It would spoil the ballot, so a root tries the subsets. |

## Options

| Option | Verdict |
|---|---|
| Holders endorse a root's list | Not built. One hostile replica could show a post to the roots alone, and have every list refused. |
| Three votes of five decide either way | Not built. Three hostile holders could then hide a post with every honest one in time, which they cannot from a direct reader. |
| Sign the busiest pages too | Not built. Each of 12,000 readers a second would need three full routes, and the home would read the lanes just when it is flooded. |
| Each holder reads a quorum, they swap votes, and roots are their children (af959f85) | Lost: see below. |
| **Each holder votes from its own copy, and roots gather the votes** | Taken. |

Single runs in virtual time, p50 / p99 in ms. The first two rows are [this command](relays-in-one-round-trip.md), and their gain includes reaching relays in one round trip, which quorums could not.

| Run | Quorums | Holders swap | Roots gather |
|---|--:|--:|--:|
| Two tags with 50 and 100 searches, 3 and 1 posts a second | 187 / 483, 35.7 kB | 104 / 375, 28.7 kB | 102 / 296, 26.5 kB |
| One with 500 searches and 3 posts | 163 / 440, 13 flagged | 92 / 434, none | not run |
| `flare` on 600 peers: 5,000 searches a second for 0.4 s | 238 / 496 | 436 / 755 | 198 / 441 |
| On 1,000: 8,000, and 800 posts | 220 / 494, 5 flagged | over half flagged; stopped | 184 / 455, 2 flagged |
| `…AHotTagIsFlaggedAmongStallsAndNaps`, flagged | 47% | 94% | 35%, and 17% once outer roots left the home alone |
| `…SearchesForPeopleByOneLetterAreFlagged`, of 130 | 114 | 121 | 0 to 6 in five runs |

**Wrong guesses.** That a holder's vote needed a quorum behind it: the ballot is the quorum, and the reads cost two round trips and most of a small home's upload.
That a flare needed its contacts as relays: a vote is made once and served to all roots, so the tree fills sooner than they did.

**The price.** A query with few posts needs four holders where it needed three. With a hostile relay, four hostile holders can hide its posts and three show deleted ones, without waiting for the honest ones to be late.

## A flare's first seconds

On 100,000 peers, before votes, nearly all of the tag's searches were flagged for three seconds. Its roots and holders refused 39 to 82% of the calls to them as relays. `flare` did not show that, but this does:

    murmur-lab run crowd --peers 900 --seed 5 --for 6s --posts posts.jsonl.gz --set upload=500 --set nightfall=off --set warmup=3s --set lead-in=0s --set settle=1s \
        --set 'surges=#flare1 1s 6s 900 300, #flare1 1s 1150ms 8000 0'

| Each added to those above | Flagged, of the first 3,500 to 3,800 |
|---|--:|
| Quorums | 1,395 |
| Votes; roots try again at once; first pages use the share for relays | 1,606 |
| A read is not refused by the share for pages before it is decoded; a busy holder is asked again | 18 |

Relays had a share of their own, but a request reached it only after it had passed that for pages, which the crowd had emptied. Outlines had never used it.

**Pages that prove themselves** could once be 6.5 s old if three relays sent them. With 5 s alone, the flags of `crowd` grew as its lanes fell behind. The 5 s allow for a reader whose clock lags by 3 s,
so the reader now takes the 1.5 s back if neither its contacts nor the relay show such a lag.

**A wrong guess about later pages.** They have no lookup, so a second relay must bear out the time. Asking three for the page emptied the relays' share, and one in eight failed. One now sends it, and two send nothing.

## All together

Single runs in virtual time. None had a silent gap.

| Run | Quorums, with rumours | Votes |
|---|--:|--:|
| The flare above: the tag, p50 / p99; flagged | 313 / 1,251; 24% | 111 / 559; 0.3% |
| The same from its second second on, first pages | | 89 / 282 to 354; none |
| `storm` on 400 peers at `--load 8`: the tag; with a word | 165 / 480; 188 / 469 | 124 / 364; 186 / 420 |
| The same: age of the newest result, p99 | 3.0 s | **3.8 s** |
| `crowd` for 15 s, seed 7, flagged (both stopped before their audits, and the first had the earlier lanes) | 2.5% | 1.1%: 0.5% of first pages and 13% of later ones |
| `flare` on 600 peers, of a tag that has a page already: 6,000 searches a second for 0.3 s, flagged | 13% | 7% |

On later code that age was 3.3 s. Standbys get posts late, so roots were made to wait for the replicas' votes and prefer them. It stayed at 3.3 s, and that was dropped.

In the last row, 1,800 readers want 6 kB each from some 150 relays within a second. That probably exceeds their upload, but it was not traced.

## On 100,000 peers

One run each of the storm with `event=absolute`. The second also had larger shards, fewer lanes and other changes.

| p50 / p99, ms; flagged | Quorums, with rumours | Votes |
|---|--:|--:|
| The tag's first pages | 103 / 1,251; 9.0% | 96 / 509; 0.38% |
| Its later pages | 98 / 1,450; 15.5% | 92 / 608; 0.43% |
| The tag with a word | 181 / 1,684 | 158 / 1,450 |
| All searches of the event's first second | 367 / 1,254; 44% | 175 / 675; 0.6% |
| Age of the tag's newest result, p99 | 4.1 s | 4.1 s |
| Silent gaps, in 722,000 searches of all kinds | 1 | **7** |

Not traced: those gaps, two bursts of flags 15 and 21 s into the event, and the 1.8% of searches for the tag with a word that are flagged. The slowest of those had read the tag's lanes, and had no answer from the word's home.

## What stays

- **The outer tree,** for pages from lanes. Its reason is the contacts' upload, which signatures do not change.
- **The tree of long pages.** One depth of 120 for all would add about 1 kB of references to each signed page, and a hot tag's roots would read five times as much.
- **Outlines and keepers.** In a notice, three replicas must sign the same bytes, so its time is coarse, and a lease is up to 7.5 s old already. It would have to be flooded about every second to stay under 9.5 s.
  Nor do replicas see the crowd that an outline keeps away, so they could not know when to stop. This was reasoned, not run.

## The order of a ballot

A vote signs only the order of its own list, so a relay could place candidates that no vote lists together as it liked. With one holder it could hide a person, and with three a post, with no flag.
Results that are not ranked must now be newest first, and a ballot with a cut list ends at the last candidate that every vote lists. Signing the rank of each list's end would also have done, but needs a new field.
Three holders and a relay can still hide posts that are tied with a page's last, as an expected failure shows. They may be able to hide people too, which no test has shown.
A reference does not say how ties are ordered. Ending the page above the tie would flag a hot query whose newest posts come from an import with only dates, so the cure is a longer reference. Neither was built: [relays now send the whole tie](../bugs/cuts/short-references-hide-ties.md).
