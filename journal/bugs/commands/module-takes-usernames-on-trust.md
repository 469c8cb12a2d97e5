# The JavaScript module took a gateway's word for usernames, and for words that are not ASCII

**Found by** the fix for [its reading of queries](module-drops-from-name.md), which left it.

**How it showed.** Anybody's post passed for `from:@ana`, and so did one with `café` for `-café`.

**Cause.** It had no profiles, and none of the peer's rules for other scripts.

**Fix.** It searches for each name's bearers, and checks their signed profiles. An author who may or may not bear a name gets whichever verdict leaves the post out. `js/words.mjs` folds and cuts words as a peer does, since the peer's classes are all Unicode properties, which regular expressions know.

**Rejected.** `internal/text` as WebAssembly, by reading. An app copies these files and needs no build, and could not read that one.

**Cost.** One more file to copy, and one more request for each username of a query. Its answer is kept for 10 s.

**What is left.** A gateway that hides a profile defeats `-from:@name`, since that reads like a key without one. Hosts, links and parts of words were [fixed later](module-takes-parts-of-words.md).

**Test.** `TestTheJavaScriptModuleTakesNoUsernameOnTrust`, `TestTheJavaScriptModuleChecksExclusionsOrderAndSignsInAnyScript`, `TestTheJavaScriptModuleExcludesNoMoreThanAPeer`, and a lying gateway in `js/murmur.test.mjs`.
