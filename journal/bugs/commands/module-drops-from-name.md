# The JavaScript module read queries otherwise than a peer

**Found by** an independent, model-run test of the clients.

**How it showed.** The module rejected every match of `from:ana`, and `follow` dropped them with no sign. It also rejected matches of words joined by a control character. And it let a gateway show posts with an excluded word, a phrase out of order, or a word in place of a hashtag.

**Cause.** It had a rough parser of its own, whose tests could only say no or maybe. Nothing can be excluded on a maybe.

**Fix.** `js/query.mjs` follows the peer's parser step by step. A test says no, maybe or yes, so it can be negated. It says yes only for authors, labels and plain ASCII words between plain signs. Any value of `from:` that is no key is a name. `follow` yields `rejected`. The seeded comparison also found that `storm™` lost its matches.

**What is left.** Usernames are taken on trust (`TestKnownBugTheJavaScriptModuleTakesUsernamesOnTrust`), and so are exclusions, order and signs in other words. Those need the peer's frozen Unicode tables. We did not try them as WebAssembly.

**Cost.** An app copies one more file.

**Test.** `TestTheJavaScriptModulePassesTheMatchesOfOddQueries` and `TestTheJavaScriptModuleReadsPlainQueriesAsAPeerDoes`, in which it rejected 81% of the false results and now rejects all.
