# Imports misread `12.0`, and published a warning without its post

Found by reading small samples again as spreadsheets and scripts save them.

**How it showed.** A table library writes whole numbers as `0.0` once a column has gaps. Every row then counted as a repost, an id became another id, and a Bluesky link lost its address.
A picture under a content warning was published as "CW: food" alone.

**Fix.** Outside a post's own words, `12.0` is 12. A link whose place cannot be read is put at the end. A warning without a text is left out as "without text".

**Tests.** `TestWholeNumbersSavedAsFractions`, `TestAWarningAloneIsNoPost`.
