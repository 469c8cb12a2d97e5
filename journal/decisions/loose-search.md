# A loose search guesses forms, and a stemmer judges them

**Problem.** `movies` gave 3 posts and no hint of the 13 with `movie`. Suggestions came only after an empty answer, so one exact match hid all other forms.
The index has words. A stemmer leads from a word to its stem, and a search needs the other way.

## Where the forms come from

Only the last was built, so the others have reasons and no figures.

| Option | Why not |
|---|---|
| Index stems too | Up to twice the writes, and every stored post anew. A writer would have to know its post's language, and the stemmer's version would become part of the protocol. |
| Ask a vocabulary for the words with the same stem | It lacks rare and new words, which are what people search for. It changes between pages, so a cursor would not fit its query. Its peers could choose the forms. |
| Send the stem to replicas as a filter | It does not say which shards to read, and the JavaScript module could not check results. |
| **Guess from the commonest endings, and keep what Snowball gives the same stem** | |

The outcome is a function of the query and a language tag. It is written as an ordinary query, so cursors, live searches, relays and the module's checks needed nothing new.
The module has no stemmer. It accepts the answer's query only if that is the typed one with some words replaced by words that begin alike.

## What makes it affordable

Three words of five forms are 125 alternatives, and the limit is 16. But an OR of plain words is what a word with several spellings already was: one query, for which only the rarest word's shards are read.
So the parser now keeps such an OR as one clause whenever it stands beside another, in exact searches too. By itself it stays several alternatives, which share relays with the plain searches for those words.

## What it finds

Posts of the test corpus, with one word replaced by another form that the corpus has. Hunspell's dictionaries said which words belong together, so the judge is not the stemmer. The endings were not changed afterwards.

| First page, of 150 English posts among 748, on eight real peers | Exact | Loose |
|---|--:|--:|
| two exact words | | 150 |
| one with any other ending | 1 | 122 |
| of those, 104 without a derived word (-ly, -er, -ness and so on) | 0 | 102 |
| the last one unfinished, with `*` | | 150 |

| Language | Pairs | Found with its tag | With none | Words searched for one |
|---|--:|--:|--:|--:|
| English | 600 | 79% | 79% | 4.2 |
| French | 262 | 71% | 54% | 6.6 |
| German | 119 | 64% | 11% | 8.0 |
| Italian | 485 | 62% | 0% | 7.5 |
| Spanish | 441 | 60% | 22% | 7.3 |
| Portuguese | 411 | 51% | 15% | 7.3 |

The aim was 90%, and only English inflections meet it. The others miss mostly verbs, which have more forms than a search can read, and pairs that Snowball itself parts, such as `mujer` and `mujeres`.
The other twelve languages have one test case each, and no measurement. Two words are too few to tell a language by, so the caller names it.

## What it costs

`tail-rare`, 1,500 peers in virtual time, one seed and one build, with every search exact or every search loose. Words in scripts without a stemmer are among them, and cost the same either way.
The checker held the loose results against the typed words, so that run shows waits, and not that results are right.

| | p50 | p95 | p99 | Flagged, of 2,121 | kB a search |
|---|--:|--:|--:|--:|--:|
| Exact | 146 ms | 228 ms | 351 ms | 11 | 75 |
| Loose | 161 ms | 302 ms | 558 ms | 39 | 128 |
| Ratio | 1.10 | 1.32 | 1.59 | | 1.7 |

The aim of 1.3 holds at the median and not in the tail: a loose search waits for the slowest of four or five shards. Most of the bytes ask for forms that nobody has written.
The next step is to ask for unlikely forms with fewer copies of each request. Common words were not measured.

On loopback, on two busy cores, the wait is processor time. Medians, taken alternately:

| | Exact | Loose |
|---|--:|--:|
| HTTP, one word | 8 ms | 18 ms |
| HTTP, two words | 11 ms | 19 ms |
| HTTP, up to eight words | 10 ms | 24 ms |
| The command, two words | 43 ms | 51 ms |

Making the query takes 0.1 ms for a word, 4 ms for 32 words and 19 ms beside 1,000 authors. The module checks the last in 21 ms.

## What went wrong first

- **A silent shard had no cover.** An exact search turns to its next word. With every word a set of forms, the race had no next word. Reading the second word only after the first had failed did not pass its test: the search ran to its deadline.
  That test may also have killed the second word's replicas, so this was not settled. The race now says when it is out of terms, and the second word starts at the moment when an exact search would hedge.
- **The one clause listed only its first word among the shards.** The lab's checker caught that.
- **English endings beside a named language** filled the nine places with `gatoing` and `gatoed`. English then added only its likeliest form there, which [made results depend on the browser](../bugs/searches/loose-depends-on-browser-and-commas.md).
- **The page drew a chip for each form's shard,** `causewaying` too. It now draws those only when they are missing.

## Beside it

- `word*` is a filter at the replicas of another term, so it needs no index and costs no read.
- A link loses its fragment and known trackers at its end. Trackers between other parameters stay: matching each parameter by itself would let two links of one post pass for a third.
- A key or a fingerprint never falls back to names. The first version did, and its test found the profile that had taken the key for a display name.
- Bios are not searched. Nothing leads from a word to the profiles that have it, so that needs new terms on every profile.
