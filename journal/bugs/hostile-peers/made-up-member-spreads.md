# A made-up member spread through distant tables

Fixed for tables that are filled. Open for one that is being filled or widened.

**Found by** the fix for [the pages that such a member drew](../cuts/made-up-member-draws-pages.md), which left this.

**How it showed.** One member of 60 put twelve records with a victim's address into its table. Honest members listed them, so routes could send readers to the victim.

**Cause.** Beyond 16 ranks a record was listed on one partner's word, and whoever listed it passed it on.

**Fix.** The rule for near records now holds for any that is new to a filled part of the table: its peer must first answer a ping at that address.
One that was listed there before needs none, so naps cost what they did. Distant candidates get half of the places and pings, so that they cannot hold up a replica set.

| Not taken | Why |
|---|---|
| List a record once two partners have it | Two liars would do, and true news would need two rounds for each step. |
| Ping while filling a table too | A joiner among 200,000 would first have to make 1,789 first contacts, and would lack whoever is stalled. |

**Cost.** Each member whose table has a newcomer pings it once. Among 200,000 that is 1,789 pings to the newcomer, and one in 10 s from each member if a fifth are replaced in an hour (computed, not run).
A member that cannot reach a newcomer no longer names it in routes. Each partner of a liar pings the victim for some seconds. Networks of up to about 30 have no distant members, and do not change.

These are in virtual time, with `-run MeasureBurst` and `MeasureStorm` in `internal/dht/overlay`. Runs of one seed differ, so both of those on 600 are given.

| | Before | After |
|---|--:|--:|
| 200 join at once: all have joined; then the ring has closed; then all tables are exact | 4.6; 8.3; 3.6 s | 4.6; 9.0; 7.2 s |
| 450 | 11.6; 7.4; 27 s | 11.3; 7.4; 16 s |
| 600 | 16.6; 1.4; 22 s | 16.0; 1.4; 25 s |
| 600 again | 16.6; 1.9; 32 s | 16.0; 1.4; 22 s |
| Storm on 400: a member's upload; routes that name the replicas' own five | 8.5 kbit/s; 92.8% | 8.4 kbit/s; 93.0% |

The last step of a burst varies much between runs: the first version took 45 and 14 s on 600. Four times as many places for candidates gave it 23 s, and were not kept. 45 real processes that joined in turn all stored, and found a post.

**A wrong guess.** The first version asked whether a candidate was a newcomer each time it looked at it. But a joiner knows so few members that nearly all seem near, and wait as candidates.
Once its table counted as filled, it pinged them all, and would have left out any beyond a cut. The expected failure below showed that, by passing. A candidate is now judged as it comes.

**A flood of them.** Three liars of 60 with 240 made-up members each kept a true newcomer out of some table for over 45 s before. Now all list it after 11 to 31 s, in 24 runs.
With 24 liars of 160 and the first version, some table still lacked it after three minutes. That was not traced, nor run on the earlier code. Giving up on a distant candidate after 1.5 s in place of 10 helped in neither case, and was not kept.

**Left.** A joiner that fills its table from a liar lists the record until two partners have lacked it. Filled tables do not take it from there.

**Tests.** `TestAMadeUpMemberIsListedByNobodyWhoseTableIsFilled`, `TestMadeUpMembersDoNotKeepANewcomerOutOfDistantTables`. Expected to fail: `TestKnownBugAJoinerListsAMadeUpMemberAtAVictimsAddress`.
