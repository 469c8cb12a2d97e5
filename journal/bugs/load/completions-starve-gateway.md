# One caller's completions emptied everybody's searches on a gateway

**Found by** a tester, by reading the gateway's wrappers.

**How it showed.** A caller asked twice a second for completions of `from:following`, as a key with 992 follows. It got no 429, and 40 of another caller's 40 searches came back empty and `partial`. Live searches did the same. Plain searches were charged, and still spoiled 12 of 40.

**Two causes.**

1. Work was charged method by method, after the answer, from what the answer listed. Only searches and people had such a method. A completion's search runs on the reader's own context, and outlives the request.
2. Five authors' shards cost one token, but each takes about as much upload as a word's: some 11 calls with its lookup. A caller that paid in full could still take three quarters of the upload.

**Fix.** `callers.admit` stands before every route, and puts a tab into the request's context. `scan.drive`, through which every read of a shard goes, pays into it by package `meter`. Work that outlives its request inherits the tab: prefetches, lists, the survey of trends and searches round the ring. The charges in single methods are gone.
A caller also has ten reads a second, in bursts of 200, that compete as usual, whatever their price. Further ones go into the share of the upload that yields to all others.

| Option | Verdict |
|---|---|
| Charge a list's authors before the search | It needs each route to know what it will read, which was the bug. A search reaches only some 200 of 992 in its time. |
| Have each read wait for its token | Lists, prefetches and an author's search round the ring are shared. A stranger in debt could begin one, and hold up whoever needs it next. Only a live search waits, since nobody else needs its reads. |
| Let a live search run into debt | A large feed would lock its own caller out of everything else. It leaves half of the burst. |
| Charge an author's shard in full | One timeline of 200 follows would use up a whole burst. |

None of these was built. With the fix, on processes, another caller's searches were whole 40 times of 40, beside completions and beside plain searches.

**Cost.** A search that reads lanes or children pays for each, so a caller gets its 429 sooner. A caller's large feeds fall behind, and say so. The first burst of a costly caller still competes with others.
The names of searched keys are fetched for free, at one a second for the whole gateway. A stream's watches are not charged.

**Tests.** `TestEveryRouteIsPaidForByTheWorkThatItCauses` walks the table of routes, and compares the tokens with the calls that the transport has counted. `TestOneCallersTimelinesLeaveOthersTheirSearches` failed before. `TestALargeLiveSearchDoesNotLockItsCallerOut` guards against the fix.
