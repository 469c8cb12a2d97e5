# A search for people went by follows of any age

**Found by** a tester, by reading `namesakes.go`, and shown on processes.

**How it showed.** A member unfollowed annabel and followed annie on a laptop. The phone's searches for `ann` went on putting annabel first as `followed`, in whole answers, for as long as anyone looked. A first search after a start lacked `followed`, and so did later pages.

**Cause.** Each caller of the copies chose its own age: 5 s, a minute or any. It got the old keys back beside a flag that was easy to drop, and the search for people dropped it. The lists of a member's follows had the same fault: a copy that could not be renewed counted as whole at any age.

**Fix.** A copy has the time as of which it was complete. `Lists.Get` returns a list that is as current as a search, or an error and no keys. A search for people reads the list beside the names, marks `followed` on every page, and is flagged if it has people to show and no list. An old list of the circle still orders namesakes, under a flag.

**Cost.** A search for people by an identity reads its own shard too, once in 5 to 9.5 s, and waits for the slower of the two. It is flagged while that shard is missing. Answers with namesakes are flagged while a large circle's lists are being renewed, as they were while those were first read.

Most identities follow nobody, and pay for an empty list. For a client of that kind among nine processes on loopback, a search for `ann` with ten results took, in one run each:

| | Sent, before and after | Received | Median | Flagged |
|---|--:|--:|--:|--:|
| Every 11 s, 8 times | 4.3 and 6.9 kB | 9.2 and 11.1 kB | 5.9 and 8.7 ms | none |
| Twice a second, 60 times | 4.2 and 4.4 kB | 9.0 and 9.4 kB | 5.1 and 5.3 ms | none |

Flags among naps and stalls were not measured. The search now rests on one more shard. A viewer with no identity reads nothing.

**Tests.** `TestASearchForPeopleGoesByCurrentFollows`, `TestOldCopiesOfACircleCountButAreNotWhole` and `TestASlowReadIsNotTakenForTheListOfLater`.
