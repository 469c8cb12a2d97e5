# A read hears the holders that are in time

This replaces the rules in [reads-ahead](reads-ahead.md#four-pages-of-seven-or-five) for when a read ends. [Four votes](four-votes.md) does the same for hot pages.

## The problem

The documents said that four hostile holders win only beside late honest ones. They won with every honest holder in time. Liars fetch nothing, so they answer first, and a read ended at four replicas' pages or five holders'.
A test with four, five and six quick liars failed in all six of its cases. Reading the merge then showed more ways in which a count beat a signed record:

| Four pages could | Now | Test |
|---|---|---|
| end the read | It waits for the others, by the rule below. | `QuickLiarsHideNoPost` |
| overrule a mark by listing the post | Every mark's proof is fetched. That read reuses the routes, asks the standbys, and waits for just the holders that made the mark. | `QuickLiarsShowNoDeletedPost` |
| say that the list ends, beside an honest page that was cut short | A page with a due post that they lack sets the floor. | `FourLiarsCutNoListShort` |
| deny a hand-over | [Partly mended](../bugs/hostile-peers/four-liars-and-unsigned-claims.md). | `FourLiarsHideNoHandover` |
| have a contact keep the honest letters, until the read was late | Lateness counts from the reader's own request. | `FourLiarsAndAContactThatKeepsLetters…` |

Four quick contacts likewise ended a read before a fifth could show the members that they had passed over (`FourQuickContactsHideNoPosts…`).
Contacts now have until they are late, counted from the start of the lookup. A page needs a contact and then a holder, so it is seldom there before that.

And a search that ran out of time just after it had begun a read showed what had come by then, under a flag. That was the liars' pages, with their deleted posts. Such a read now gives no due post (`TestAClientPagesThroughManyLanesWithNoFlag`).

## When a read ends

    murmur-lab run storm --mode virtual --peers 400 --load 3 --for 40s --seed S --posts posts.jsonl.gz \
        --set data=20 --set warmup=20s --set lead-in=5s --set settle=5s --set audit-posts=20 --set audit-searches=5

Seeds 1 to 3 are pooled, about 11,100 searches a row, all on the code of 32a5ddfb. *Tail* is the mean of the slowest 2%, capped at 800 ms.
Seed 2 has 1% of its searches flagged in every row, so its p99 lies on a cliff. Differences under 15 ms in a p99 are noise.

| A read ends | p50 | p99 | Tail | Flagged | kB |
|---|--:|--:|--:|--:|--:|
| as before | 134 | 311 | 353 | 54 | 37.7 |
| at five pages, or when the rest are late | 138 | 335 | 381 | 53 | 37.8 |
| at six, likewise | 148 | 348 | 395 | 56 | 38.1 |
| when all have answered or are late | 164 | 362 | 401 | 49 | 39.4 |
| **by pace** | 148 | 367 | 410 | 56 | 37.8 |
| by pace, with all the changes of this entry and the next | 150 | 391 | 422 | 95 | 38.6 |

Over six seeds, the first row is 137 / 339 ms with a tail of 387, 101 flags and 38.0 kB, and the last 151 / 398 ms, 433, 155 and 38.5 kB. **So the median costs 14 ms and the p99 about 60.**
The last row lacks two later fixes: keeping a page when time runs out, and smaller votes for people.

The four trials are in ff6833f2, behind one switch. All of them also hear the contacts.

*By pace* waits the longer, the likelier it is that all pages so far are lies. Four pages wait until the reader's own requests are late. Five or six wait only as long as most holders take: a usual round trip, or 80 ms for letters.
Liars gain nothing by being quick, since being quick no longer ends the read. In a trace of 2,900 reads, 17% of the holders were late or silent, and 31% missed the 80 ms.
Letters do not cross the reader's link again, so the 80 ms do not grow for the slow readers who make the tail. Replayed on that trace, this wait left the p99 of a read where five pages had it (372 ms), while six pages gave 387 and all 398.

It was taken since it is the safest within 20 ms of the median, and the only one there that beats six quick liars. It does cost the tail, by the reads with just four pages, of which the trace had 8%. The aim of leaving the tail alone was missed.

## The odds that are left

These are computed shares of ordinary reads that can be fooled. Hostile peers lie in random places, all collude, and are always first. Honest ones are late as in the trace.
The second figure lets any hostile one of six contacts keep the honest holders' letters.

| A read ends | 5% hostile | With contacts | 20% hostile | With contacts |
|---|--:|--:|--:|--:|
| as before | 3e-5 | 8e-5 | 9e-3 | 3e-2 |
| at five | 7e-6 | 6e-5 | 5e-3 | 3e-2 |
| at six | 1e-6 | 5e-5 | 6e-4 | 3e-2 |
| at all in time | 1e-6 | 5e-5 | 3e-4 | 2e-2 |
| **by pace** | 1e-6 | 3e-6 | 6e-4 | 4e-3 |

Lookups in which the liars are enough, if they also have accomplices near the term, fall from 9e-5 to 3e-6 at 5%, and from 2e-2 to 8e-4 at 20%.

Reads of lanes, of many shards at once, of one record, and all reads under strain ask the standbys only when replicas are late. They wait for the fifth replica. Four hostile replicas beside a late fifth win those: 5e-6 at 5%.

With `--set hostile=20%` the same three seeds had no silent gap, before or after. They were slower and more often flagged: 151 / 999 ms and 211 flags before, 172 / 1,250 ms and 558 after. Flagged answers that lacked a due post went from none to 42.
Most of that is one seed, in which three of the hot tag's holders were hostile and three stalled. Its tag was flagged for 16 s, not 4. Two of them invent hand-overs, but following only those that three pages show left the seed's flags as they were. The cause was not traced.
The storm's liars are of six kinds and no quicker than others, so a network of this size shows no gain. The tests do.

## The contact that keeps letters

A holder answers a ticket once, so the first contact can keep the honest letters. The reader asked directly about 100 ms later, but counted lateness from the route, so the answers came too late.
One lookup in four has a hostile contact at 5%, and it is the first. **So hearing more holders alone gains almost nothing,** as the columns with contacts show.

| The reader | p50 / p99 | Tail | kB | Verdict |
|---|--:|--:|--:|---|
| counts from the route | 149 / 367 | 406 | 38.1 | Leaves the hole. |
| asks for references after 40 ms, and gives them a usual round trip (6fba21b3) | 149 / 354 | 394 | 39.4 | An honest holder that is slower than the median still loses, as the test showed. |
| asks for references at once (9fbe4d89) | 152 / 360 | 395 | 40.6 | Nearly as safe. It has five holders make every page twice. |
| **waits until its own request is late** | 150 / 391 | 422 | 38.6 | Taken. It adds no request. |

These rows were measured as the work went on. The first still followed one page's hand-overs, and only the second and last have roots wait longer for a fifth vote.
Asking at once was dropped when it flagged 120 of 130 searches in a test at the edge of the holders' upload. That evidence was weak: [larger votes](four-votes.md#twins) turned out to cause the same collapse by themselves, and it was not tried again without them.
[Slow readers now ask early](rare-words.md#a-last-call).

Not built: a second letter through a second contact (an estimated 9 kB a search, and two hostile contacts are enough), and letting the ticket choose each holder's contact (any member can pose as one).

## Wrong guesses

- **That a wait is harmless once a page is confirmed.** On a link of 64 kbit/s it outlasted the search, which threw the page away: 7 of 20 answers were flagged. A read that runs out of time now keeps such a page.
- **That the read for proofs should wait for every holder with a mark.** Every honest page of people has marks, so one lost packet among seven held it up. It waits for those whose marks bear on a doubted result.
- **That a false mark would stay free.** It now costs its readers one round trip. `TestOneReplicasFalseMarksCostNoSecondRead` asserted the rule that was the bug, and was replaced.

## What no rule tells apart

Each argument was checked, and each is an [assumption](../../docs/verify/promises.md#what-the-promises-assume).

| Case | Holds? | Cheap gain |
|---|---|---|
| Four liars, and every honest holder silent | Yes. The reader gets the same packets as from four honest holders. To flag those would have flagged 8% of the trace's reads. | The above |
| Four lying contacts, and the others silent | Yes. Demanding five only moves the bound, and flags a network of six after two crashes. | The above. Remembered routes were not built, since few readers ask for one term twice. |
| Two false acknowledgements and a crash | Yes. Three acknowledgements are what *saved* means. | None beyond the fourth copy and rechecks |
| Relays and contacts that were paused with their reader | Yes. | Asking one more clock was not built. A rumour's page would wait for a second route, and a pause of the whole machine still passes. |
| One person with many keys | Yes, without an authority. | None that is cheap: fewer places for an older network's IPv6 members would move them. |

`…FourHoldersHoldBackLiveNews` has another cause. A resting stream watches at four holders, so there is no race. A fifth watch needs a quarter more renewals to stay within a NAT's 30 s, and was not built.
