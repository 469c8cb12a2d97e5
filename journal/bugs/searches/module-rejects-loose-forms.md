# The module threw away the matches of a loose search for "died"

Found by a tester, by comparing `Loosen` with `isLoosening` on the corpus's words.

**How it showed.** `search("ferry died", {loose: true})` gave one of an honest gateway's three posts, and was flagged.

**Cause.** The module has no stemmer, and took for a form only what has the word's first two letters. `dying` lacks those of `die`, so it disowned the whole query that ran. No test ran the two against each other.

**Fix.** It reads a second letter `y` as `i`, and measures words as they are folded. It also lets a loosened word lose its punctuation.

Comparing the two on the corpus's 40,000 commonest pieces between spaces, each with a random tag, found a second kind: 14 words after an invisible variation selector, which the peer skips and the module took for a part of the word. None differs now.

**Left.** A form that the module doubts still undoes all of the loosening, under a flag. Only a dishonest gateway is known to send one.

**Test.** `TestTheJavaScriptModuleAcceptsEveryLoosening`.
