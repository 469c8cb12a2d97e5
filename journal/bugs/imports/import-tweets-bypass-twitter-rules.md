# Tweets outside `tweets.js` skipped Twitter's rules

Found by an independent, model-run test of imports and the page.

**How it showed.** `tweets.csv` and tweets from the API were published without `--was-public`, with retweets, tweets from the time of Circle and `&amp;`. Nostr events in CSV lost their tags.

**Cause.** Formats were told apart in the JSON reader, and their rules decoded JSON.

**Fix.** Every reader makes cells, and one function tells the format from those. A table's JSON cells and dotted columns are made nested first. Nostr tags that are not JSON stop the import,
since they may limit or delete a note. A tweet in a table cannot be looked up in the list of Circle tweets, because spreadsheets round long ids.

**Cost.** Reading takes 1.3 to 1.8 times the processor time (one run each of four invented files), and 33 MB for 100,000 posts where it took 28.
A table with a column named `tweet` now needs `--was-public`. A table with a whole activity in one cell is refused, as it was.

**Tests.** `TestTwittersRulesApplyHoweverTweetsAreSaved`. Most tests of formats now read each case as lines, as an array and as a table.
