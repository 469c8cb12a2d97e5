# What became of the leads at 4fead28f

Independent, model-run tests and readings left these suspicions, which nobody had reproduced.

| Lead | Outcome |
|---|---|
| A stream with relays neither gives nor skips late posts, and drops deletes | True. [Late posts](../bugs/live-searches/live-hot-misses-late-post.md), [deletes](../bugs/live-searches/relayed-stream-misses-older-deletes.md) |
| A mimicked tombstone or a false home brings a deleted post back | True of [the fold](../bugs/writes/tombstone-hides-post-in-fold.md). [False homes](../bugs/writes/false-home-erases-profile.md) are refused. |
| Repair skips a folded range | [True](../bugs/load/repair-skips-folded-range.md) |
| A holder that bridges a cut renews a clean lease while the other side saves | Not reproduced. `TestNoWholeAnswerLacksAPostAcrossANarrowBridge` has one to three bridges among 7 to 20 members, which then fail one by one. 40 seeds passed. |
| Flagged searches for people show replaced profiles | [True](../bugs/searches/flagged-answers-show-replaced-records.md) |
| A restored peer is banned | [True](../bugs/disks/restored-peer-is-banned.md) |
| Chains of over 16 hand-overs never settle | [True of writes](../bugs/writes/long-chain-stops-writes.md) |
| Over 1,024 closed lanes on one peer never settle | Only read. A lane's 11 s begin anew if 1,024 others are asked about meanwhile. Its fold then waits, and readers go on reading the lanes. |
| `to:me` with no identity | [True](../bugs/cuts/to-me-without-identity.md) |
| A lone survivor of three exports 249 of 700 posts | Not since [exports refuse flagged pages](../bugs/imports/export-holds-deleted-posts.md). With 700 posts, six tries in a minute each failed with an error. `TestALoneSurvivorsExportIsWholeOrFails` |
| None of 100 newcomers stores after 200 s | [True](../bugs/disks/throng-stores-late.md) |
| 540 peers use seven cores after their faults | Not tried again |

## Later leads

| Lead | Outcome |
|---|---|
| Two pending removals each unpack a pack | [True](../bugs/writes/two-removals-unpack-one-pack.md) |
| A confirmed offline purge reports its old `until` | [True](../bugs/purges/confirmed-purge-reports-old-until.md) |
| An import doubles an edited post of a whole second | [True](../bugs/imports/restored-copies-are-not-matched.md) of several restored ones of one second |
| The tests of lost purges bring their holders back as clients, and so check less than they say | True, since `World.Phone` leaves later peers client-only. They now run both ways, and pass. |
| Seven tests of the migration bar its visits, and so cover only the loans | True. All seven also passed in one run with the visits open. They stay as they are, since most need a migration that lasts. |
