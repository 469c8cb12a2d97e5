# Six kinds of spelling missed each other

Four are fixed, and two in one direction. **Found by** a tester, with model-labelled pairs.

**Cause.** No rule joined them. As [before](../../decisions/spellings-without-new-terms.md), only queries and matching have changed, so stored posts are found at once. The module has the same rules.

| Query | Post | Fix | Cost |
|---|---|---|---|
| `時時` | `時々`, and the other way round | A spelling of the query | A doubled Han character, as in `谢谢`, also names the shard of `々`. |
| `霞ケ関` | `霞ヶ関`, and the other way round | A spelling of a lone `ケ` | One more shard |
| `וואסער` | `װאַסער`, and the other way round | A spelling | A Hebrew word with one of the three pairs reads two shards. Hashtags have no such spelling. |
| `서울지하철` | `서울 지하철` | The terms are the same syllables. A space may stand where two syllables or more are on each side of it. | With one syllable, `가방` would find `아버지가 방에`, so that is not allowed. |
| `ニューヨーク・タイムズ` | `ニューヨークタイムズ` | The dot stands for any gap, as a hyphen does. | |
| `⻑崎` | `長崎` | An alternative of the search, for 31 radicals | |

**Left.**

- *A name without its dot misses a post with one.* The query's terms are pairs of katakana, and the post lacks the pair across the dot. Nothing says where that is. To ask for single kana would make every katakana search read one of some eighty huge shards. An alternative for each place would take nine for this name, and turn off its suggestions.
- *A character misses a post with its radical.* The same table would serve, but it has `西`, `民`, `长` and `车`. Every query with one would become two alternatives, with no suggestions or completions, for posts that were pasted from a PDF.

Those two costs are reasoned, and were not measured. Both cases need a further reading of the post, and so [new terms for stored posts](../../decisions/late-terms.md).

**Tests.** `TestKindsOfText`, `TestARadicalFindsTheCharacterThatLooksLikeIt`, `TestSpellingsAreFoundAmongStoredPosts`, and 12,000 more random pairs in `TestTheJavaScriptModuleMatchesWordsExactlyAsAPeerDoes`. `TestKnownBugSomeSpellingsMissEachOther` has what is left.
