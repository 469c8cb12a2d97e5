# Suggestions and trending hashtags

## Suggestions

How the near queries are chosen has been replaced: see [typos](typos.md). When they are asked for stands.

**The problem.** Matching is exact, and real queries miss posts by an ending, a hyphen or one word too many. Stemming would change every term, and make results that do not hold what was asked.
So an empty answer tries near queries, and names those that have results.

**What it finds.** The first 5,000 real queries against 200,000 real posts, in memory. 4,894 had no result, and a mean of 7.8 near queries each.

| The peer's sample | Got a suggestion | By a change of one word |
|---|--:|--:|
| none, so the shortest word goes | 589 | 20 |
| one post in a hundred | 515 | 20 |

We had guessed that a sample would find more. It finds fewer: dropping the commonest word keeps the rare one, which is often the one that nobody wrote. What it does find is nearer to what was asked.

**What it costs.** The storm on 300 peers in virtual time, 40 s, seeds 1 to 3, with every search asking for suggestions or none:

| | p50, ms | p99, ms | p50 of the hot tag plus a word, ms | kB a search |
|---|---|---|---|---|
| none | 135, 139, 132 | 323, 302, 248 | 130, 131, 134 | 40, 43, 38 |
| every one | 137, 142, 139 | 404, 374, 411 | 269, 276, 297 | 51, 57, 50 |

An empty answer waits for a second search. With so few posts, most searches for the hot tag plus a word are empty. A large network was not measured.

At first they were on by default in the HTTP API, the command and the page. We thought that a second request would be a burden, since every app must know of it.
[The benchmark of the tail](../measurements/causes-of-the-tail.md#suggestions) then showed the price: a third of the searches for several rare words find nothing, so the wait for suggestions was most of the slowest 1%.

**So the answer comes first,** and the page and the command then ask `GET /v1/suggestions`. That does not repeat the search. Those who want both at once give `suggest=true`. A strained network makes none.
The bytes stay, since a person still gets them. In one run of `murmur-lab tail --parts rare`, 3.1% of the searches took over 400 ms by waiting for suggestions. The p99 was 487 ms with those that waited, and 352 without.

**A hot query gets none.** A new tag's first answers are empty, so its whole crowd turned to the same near queries, which had no relays yet. Asking afterwards does not change that load.
In the crowd of `TestSuggestionsDoNotSwampANewTag`, three seeds flagged 52, 48 and 77 of 440 answers, against 10, 18 and 4 with no suggestions at all. With this rule four seeds flag 9 to 27.

## Trending

| Option | Verdict |
|---|---|
| Notices of lanes and crowds | They name a term by its hash, reach only its contacts, and begin at 40 posts a second. A small network would never have one. |
| A shard to which busy hashtags are reported | It would be the hottest of all, and anyone could report anything. |
| This peer's own posts alone | A phone has none, and a storing peer sees mostly its own terms. |
| A few members' tallies as hints, ranked by signed pages | Chosen. Nothing is sent until somebody asks, and no count is believed. |

A survey took 105 ms of virtual time among 24 peers, and 52 ms for twelve hashtags among seven processes on loopback. How rare a hashtag six tallies still show in a large network was not measured.
