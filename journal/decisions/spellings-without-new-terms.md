# More spellings, and no new terms

**Problem.** Eight invented pairs of a post and a query went wrong, each with an answer that claimed to be whole. Hashtags were cut at a wave dash and at gershayim, and the stumps trended. Gershayim closed a phrase.
Urdu's heh, Malayalam's chillus, the two wave dashes, punycode and escaped links missed their other forms. And `has:link` found no post that the command or the page had made, while `-has:link` found them all.

| Option | Verdict |
|---|---|
| Fold the forms together, and keep the signs in the hashtag's term | Stored posts lose terms. That is a new `text.Version`, which moves every shard. |
| A further reading of the post, as for `O'Brien` | The cheapest for readers. But every stored post must be [taken to its new terms](late-terms.md) by loans, which has two open bugs, and every digest and sieve is outdated: a scan of 4,096 posts took 40 to 48 ms without them, against 2 to 11. |
| Sign the rules' version, and match each post by its own | No migration, but old posts stay unfound under a whole answer. |
| **Change only queries and matching** | Built. It holds for stored posts at once. |

- **A hashtag's term stays the stump.** A query's hashtag now demands that the post's ends where its own does. So `#ゆる` reads the same shard, and passes over `#ゆる〜い`. Trends count the written hashtag.
- **Urdu and chillus are spellings of the query.** Crossing heh with the final letters and the article would have made eight shards of one word. Urdu does not add the article, and one word comes from one keyboard, so there is one more spelling. That is the cost: an Arabic word with a heh reads 3 or 5 shards, not 2 or 4.
- **A link's forms are alternatives of the search,** up to four. Spellings within a pattern could not do it: a query is folded before it is cut up, and punycode needs the accents that folding drops. An escaped path has a term for each byte, so a query takes only eight of them.
- **`has:link` reads the text.** A label added at signing would miss stored posts and apps' posts, and would change the id of a repeated import. Digests and sieves hold only labels, so they are not asked for this trait, and such a search reads each post of its term until its page is full.

**Two faults of the first version.** It rewrote a query's joiner to the chillu, so an exclusion no longer went by what was typed, and a word with both forms missed its own post. That form is now an alternative, like a link's.
And the forms of links counted towards the 16 alternatives, so nine hosts like `köln.de` were refused. Such a search now goes by the typed forms, as before.

**A wrong first try.** Folding `〜` to `~` changes no term, but the pinned digest of all characters covers the folded text too, and failed. The two are now equal only where gaps are compared, and the pin stands.

## Mentions and threads

`to:me` missed `@name`, and a reply with `reply:ID` alone was in no thread.

| Option | Verdict |
|---|---|
| Read `to:me` as `to:KEY OR @username` | It covers stored posts. But a rename would swap one's mentions for somebody else's, an imported `@name` means a stranger on another network, each search needs a profile first, and apps that check for the label would reject the results. |
| The peer adds labels to every draft | The same draft must make the same post, and results give labels as their author wrote them. A post would also wait for a search. |
| **The command and the page ask first** | Built, as `LabelsFor`. It costs one search for people, or one fetch of the parent, and only for such posts. |

Copies of a name all get a label, as they all count for `from:@name`, with known keys first. Labels go to the names in turn, so thirty copies of one cannot crowd out another.

**A fault of the first version.** Labels are part of a post's id, and a lookup can find others when it is repeated. So `post --time` made two posts, and `post --request-id` a conflict, if the first run had been offline. With either flag the command now adds none. The page keeps its first try's labels.

**Left.** Stored posts and apps' posts gain no `to:` or `root:`. The page's thread also asks for `reply:ID`, which finds their first level. Imports make no replies, since a label would change the ids of posts that were imported before.

## The JavaScript module

Its check was loose on purpose, with `\p{…}` classes from the runtime. It took `web` for `web3`, and on a runtime with a later Unicode it rejected true results.
It is now a port of the same rules, on a table that the peer's generator writes. Compiling the Go package to WebAssembly would have kept one source, but the module needs no build step and is a few tens of kilobytes.

24,000 random pairs in six scripts give the same verdict in both. That comparison found one fault, in the Go side: `hasLink` skipped a scheme that ended a host name.
Matching a real post takes 385 to 437 µs, against 289 to 329 before (Node.js 20, two busy cores, three runs in turn). It took 760 to 930 until the second reading was made only on demand.
