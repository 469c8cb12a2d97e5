# Markup was imported with words joined and addresses lost

Found by an independent, model-run test of imports and the page.

**How it showed.** A nested list gave "fruitquince", a link with a label lost its address, and struck-out words stood as if meant.

**Cause.** Lines were broken only at the end of a few kinds of block, and only mentions were looked at among links.

**Fix.** A block breaks the line at both ends. A label is followed by its address, and struck-out text stands between `~~`. The old reading is kept, to [know what it published](upgrade-reimport-duplicates.md).

**Cost.** An address can take a post over 500 characters. It is then left out and named.

**Tests.** `TestMarkupKeepsWordsApartAndLinksWhole`, `TestEarlierReadingsAreRemembered`.
