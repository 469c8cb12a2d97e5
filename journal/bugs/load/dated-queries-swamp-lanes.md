# Many queries with dates at once swamp the holders of many lanes

**Open. Found by** the tests of [the first searches after a silence](first-searches-after-a-silence.md).

**How it shows.** 150 readers each ask for one millisecond of a word with 64 lanes, within 0.3 s, on 160 members. In one run 21 answers were flagged and lacked their post. With 90 readers it was one answer in three runs.

**Cause.** Any lane may hold a post of that millisecond, and no relay serves a query that only one reader has. So each reads all 64, and some members hold eleven of those. In a large network hardly any holds two.

**Tried.** [Cheaper reads](../../decisions/reads-of-many-lanes.md) halved each reader's upload, and took 90 readers from 21 lacking answers to under ten.
A lane goes by a hash of the microsecond, so only a range of a few of those could skip any.

**Test.** `TestKnownBugManyQueriesWithDatesSwampTheHoldersOfManyLanes`.
