# A loose search found less in a German browser, or beside a comma

Found by a tester, by reading `forms.go`, and seen in Chromium.

**How it showed.** `ferry cancel` with `language=de`, which the page sends for such a browser, did not find "All ferries are cancelled". Nor did `ferry, cancelled` in any language. Both answers were whole.

**Cause.** Two guesses had been taken for facts. A browser's language was taken for the query's, so English kept only its likeliest form, and a telling letter such as `ñ` counted for nothing. And a plain word was a piece of nothing but letters.

**Fix.** A query is first loosened as if it had no tag. The tag's forms then get the room that is left, so it can only add results.
Keeping two of nine places for `-ed` and `-ing` was suggested, but `cancel` needs five, and in a long query the tag's forms would still have used the bytes of the others.

A word now loses the punctuation around it when it becomes a group. Leaving it there would have been simpler for the module, but `(cancel OR cancels)? OR x` has a blank side, which is an error.
The signs are listed, since others narrow a search, as in `.net`, `$cat` and `c++`. Words that only a comma parts are each loosened.

**Cost.** With a tag other than English, the corpus's common words in ASCII letters are searched in 8.1 forms, and were in 6.0. A word can have 15 other forms, not nine. A long query may have no room for the tag's.

**Left.** A German browser still finds German forms that another does not, which is the tag's purpose. `a,b` with no space stays exact directly beside an `OR`, as do hyphenated words.

**Tests.** `TestALanguageTakesNoFormAway`, `TestALooseSearchFindsOtherForms`, `TestOnlyPlainWordsThatAreAskedForAreLoosened`.
