# Offered words were folded, missing, or deleted

Partly open. **Found by** testers.

| How it showed | Cause | Fix |
|---|---|---|
| Completions, suggestions and trends said `fahre` for `Fähre`. | They offered terms. | A word is spelled as most authors of the posts at hand write it, in lower case. A spelling with more characters than its term is not taken, so that nobody can pile marks on a word. |
| `l'élec` was not completed. | Anything but a space, a quote or a sign before the word meant a link or a filter. | An apostrophe may stand there if a vowel follows. Otherwise `it's` would be completed to `it'said`. |
| Korean was not completed. | Its terms are syllables. | The posts' runs of Hangul count as words. A first word needs no map, since its start finds them. They come with their particles. |
| A deleted post's word could be offered for 10 s after searches had ceased to find it. | By reading, a page was kept for 10 s from its request, and one from relays can be 9.5 s old by then. | It is kept for 10 s from its own date. No test shows that. |

**Left.** A word that comes from the [map of heavy terms](../../../docs/design/heavy-terms.md) alone, as a first word does, is folded. It is also offered until the map is renewed, though all of its posts are deleted.
A search for each of eight offers would cure both. It cannot end within a completion's 30 ms, would fail offline, and would send every first word's keystrokes to eight of the busiest shards.
Spellings in the map would cure the first, but members would have to count them, and agree on one, for 4,096 terms. Neither was built.

**Tests.** `TestWordsAreOfferedAsTheyAreWritten`. `TestKnownBugACommonWordIsOfferedFolded` and `TestKnownBugADeletedCommonWordIsStillCompleted` have what is left.
