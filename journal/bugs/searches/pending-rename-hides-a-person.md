# A pending rename hid a person from a query that fits both names

Fixed. **Found by** a model-run check of processes under faults.

**How it showed.** While a rename from `smithy` to `smith` was pending, whole answers for `smith` had neither name. So it was with `Smith, John` and `John Smith`.

**Cause.** A profile was in only the first of a query's lists that it fits, so that no page repeats it. The prefix's shard had the new version, and so left the person to the list of exact usernames, whose shard did not have it yet.

**Fix.** A profile is in every list that it fits. The reader already dropped repeats, for other spellings. A first page has fewer repeats than results, so they fit the stretch that it reads anyway. It then puts exact usernames first.

A later page could meet 200 repeats, which is several round trips. So it still asks for only the rest of each list. Every search of several pages ends by key, and that part reads the lists whole.

| Not chosen | Why |
|---|---|
| The writer takes a rename to its exact username first | Built, and taken out. It cost a round trip, and a stuck username held back every other name, which failed `TestAPeerThatHasSeenAPendingRenameFindsThePersonUnderTheNewName`. It also left the gap between the other lists. |
| A later list ranks the repeats last | Not built. The person would drop from the top of the first page to the last page. |

**Cost.** A first page gets its exact usernames twice, and for a query of several words its matches in that order twice too.
These ran in turn, in virtual time, by `murmur-lab run tail-people --set peers=800 --set for=12s --posts FILE --mode virtual --seed S`. Each has about 2,400 searches, and kept the promises. Three seeds cannot tell the change from chance.

| Seed | Before: p50 / p95 / p99, ms | Flagged | After | Flagged |
|--:|---|--:|---|--:|
| 21 | 182 / 354 / 509 | 6 | 183 / 348 / 520 | 9 |
| 22 | 179 / 365 / 548 | 14 | 182 / 369 / 572 | 19 |
| 23 | 175 / 317 / 490 | 3 | 174 / 314 / 476 | 0 |

**Test.** `TestAPendingRenameHidesNobodyFromAQueryThatFitsBothNames`.
