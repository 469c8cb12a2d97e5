# Typos and completions

**The problem.** A member who half remembered a post seldom found it. With one typo in two words, 120 of 150 posts were not found, even through a suggestion.
Suggestions knew only English endings and hyphens. They also dropped a query's commonest word, though a typo is its rarest.
An engine on one machine walks its dictionary. Here terms are placed by their hashes, so no peer has one, and 70% of terms are in a single post.

## Options

| Where words come from | Verdict |
|---|---|
| An index of deletions or of runs of letters on the DHT | Not built. Each term would cost several more writes, in the hottest shards of all. |
| A contact's list of words | Not built. That one peer would choose the suggestions. |
| A dictionary in the program | Not built. It has no names, no hashtags and few languages. |
| The posts that this peer has shown | Not built. A gateway would complete one caller's words from another's results, and deleted posts would live on in it. |
| The [map of heavy terms](map-of-heavy-terms.md) | Chosen for common words. A phone has it already, and it is a median of five. It has only 4,096. |
| The posts that match the query's other words | Chosen for rare words. They are signed, and they prove that the corrected query has a result, with no further search. |
| Strings one typo away, ranked by a model of the map's letters | Chosen for a rare word that stands alone. Each costs a search, so only a few are tried. Its gain was not measured apart. |

The first round leaves out each word in turn, up to four. If the rest has less than a page of posts, the reader has them all, and no guess for that word is needed. Only a longer list, or a lone word, gets guesses in a second round.
Nothing is new on the wire or in the index.

## What it finds

Five storing processes and a client on loopback held 10,000 real posts. No tuning had used these queries. For each of 150 English posts, the client searched for some of its words of five letters or more.
A typo is a letter that is missing, extra or wrong, or a swap, at any place. An unfinished word lacks two letters. A post counts if it is on the first page of the query or of its first suggestion. A lone word counts if that suggestion is the word.

| Query | Before | After |
|---|--:|--:|
| two words, one with another ending | 146 | 146 |
| two words, the last unfinished | 59 | 139 |
| two words, one with a typo | 30 | 149 |
| three right, one wrong | 39 | 150 |
| two right, one typo | 11 | 150 |
| two words, both with a typo | 0 | 46 |
| one word, with a typo | 2 | 115 |

The last two rows miss the aim of 90%. They have no right word to read from.

## Long lists

With more posts, the other word's first page seldom has the one that was meant. This is 300 queries against 200,000 posts in memory, with a map of the true commonest terms. It counts the first suggestions that were exactly the query meant.

| The second round also reads | One typo | Unfinished | Posts read for a typo |
|---|--:|--:|--:|
| nothing (other typos than below) | 87% | 45% | 17 |
| 100 posts of the other word | 91% | 51% | 59 |
| 20 with `a*` | 89% | 49% | 26 |
| 20 with `ab*` | 93% | 55% | 22 |
| 20 with `a*`, and 20 with `abc*` | 93% | 61% | 27 |
| 20 with `ab*`, and 20 with the typed word as a prefix; unfinished words rank first (other typos than above) | 90% | 83% | 23 |

The middle four rows also count a shorter completion of the same word, if the right one follows. The last row is the design. We had ranked one typo above an unfinished word, which was wrong: a cut word is one letter from many others, and a typo seldom begins a word.
The share falls as lists grow, from 99% at 10,000 posts. It was not measured at 150 million. There most typos also have posts of their own, and an answer that is not empty gets no suggestions in the page or the command.

## Completions

50 ms is less than a round trip, so a completion cannot wait for the network. It begins the search for the words before it, waits 30 ms, and leaves the results to the next keystrokes.
On the same network, the word meant was among the eight offered so often, of 150:

| Letters typed | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| as a first word | 18 | 58 | 82 | 84 |
| after another word of the post | 110 | 147 | 150 | 150 |

## What it costs

All six peers and the caller shared two cores, in one run.

| Interface | A completion, median / slowest, ms | Suggestions, median / slowest, ms |
|---|---|---|
| HTTP | 8 / 71, and 30 at p99 | 12 to 37 by row / 163; before, 12 to 35 / 56 |
| The module, through a gateway (9 and 5 calls) | 25 / 35 | 26 / 67 |
| The command, with its start (20 calls) | 35 / 43 | |

A request for suggestions makes three to eight searches on average, and takes 5 to 50 ms of the reader's processor, the most for a lone word. Completions make up to two searches for each word after the first, and one for each letter of a name.

In `murmur-lab tail --parts rare`, suggestions follow each empty answer. With only their choice changed, one seed gave these. The p99s of one seed prove no gain.

| Suggestions | p50 / p99, ms | p99 of several words | Flagged | kB a search |
|---|---|--:|--:|--:|
| before | 146 / 382 | 298 | 0.75% | 79.7 |
| after | 147 / 345 | 332 | 0.80% | 72.6 |

The lab asks for no completions, so their load at full size is not measured.
