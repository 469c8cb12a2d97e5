# The JavaScript module took part of a word, and missed excluded links and mentions

**Found by** the fix for [words that are not ASCII](module-takes-usernames-on-trust.md), which left it.

**How it showed.** A gateway could answer `кот` with a post that has only `котёл`, and `-@ana` with one that has `(@ana)`.

**Cause.** The module had neither a post's second reading nor a word's other spellings, so it looked for a run of letters. It had no rules for hosts, mentions and signs, so it trusted them only between spaces.

**Fix.** It cuts a post's spaced words in both readings, and wants each word that is not ASCII whole, in one of its spellings. It reads tags, signs and hosts as a peer does. In 150,000 random draws of exclusions it agrees with a peer on all, and of the false results among the peer's own test cases it rejects 97%, up from 86%.
The random cases also showed true matches that it had rejected, with an Arabic prefix in the middle of a clause. An independent test found more, with `№`, keycaps and the new riyal sign. Those now pass.

**Cost.** Each result is folded twice more. `js/words.mjs` has twice the lines.

**What is left.** A required word may still end at a digit, an ASCII one at a change of script, and one of an unspaced script inside a syllable: `TestKnownBugTheJavaScriptModuleTakesPartOfANumberOrASyllable`. It rejects a true match whose number has an Arabic prefix in the middle of a clause. By reading, so it can one whose excluded word touches another sign that is newer than Unicode 15.0.

**Tests.** `TestTheJavaScriptModuleTakesNoPartOfAWordInAnySpacedScript`, `TestTheJavaScriptModulePassesTheOtherSpellingsOfAnyScript` and `TestTheJavaScriptModuleExcludesLinksAndMentionsAsAPeerDoes`.
