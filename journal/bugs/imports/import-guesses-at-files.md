# An import passed over files, garbled texts and swallowed a private row

**Found by** independent, model-run tests with invented exports. No real export of Threads or Instagram was at hand.

## Parts of an archive

With `tweets-part1.js` missing from a zip, or only `tweets.js` named, an import read four or two of six tweets and said nothing. It now names the files that the manifest or the numbering implies and that are absent, and those beside the named one.
That is a warning, which a member at a terminal must answer. An error would stop someone who has removed a part on purpose, and a later import adds the rest without duplicates.

## A character for each byte

Meta's exports escape each byte of UTF-8 as a character. They were refused, and their texts, copied into JSON lines, were published as `CafÃ©`. The exports are now read, and always decoded.

In a file of no known format, being valid UTF-8 bytewise is not enough: `NESTLÉ®` and `Spaß«` are. So the text must also hold a control character, or a pair that starts a common alphabet's letter. The garbled text counts as an earlier reading, so a repeat does not double what was imported before.

## Stray quotes

In a table that quotes nothing, one text that starts with a quote and a later one that ends with one make a single cell of the rows between. Times and words such as `private` inside the cell gave that away. `1` did not, since prose has "1,500".

A mark of one character now counts if it stands where the table has a column that could hold a flag. That replaces the rule for letters, which looked for another letter in the row.
`0,"we were⏎1,500 strong"` under `private,text` is refused, though it may be honest: both readings are whole tables.

The tests for a swallowed row and for a repeated header had each grown their own patterns for what a cell looks like. Both now ask `traitsOf`.

**Tests.** `TestAPartThatAnArchiveLacksIsNamed`, `TestTextsOfMetaAreReadAsTheyWereTyped`, `TestHonestAccentsAreNotMended` and `TestAStrayQuoteSwallowsNoRowWithAFlagOfOneDigit`.
