# Joined tables were read under the first header, and a private row was published

Fixed. **Found by** an independent, model-run test of the clients and imports.

**How it showed.** Two files saved as "CSV UTF-8" were joined. The second header was called unreadable, and with the advised `--skip-bad` its `private=TRUE` was read as `public=TRUE`.

**Cause.** Each such file starts with a byte-order mark, which became part of the first column's name.

**Fix.** A table is read line by line without those marks. The same leak followed when the first file had no last line break, with or without a mark. That now ends the read, with a message.

**Failed attempt.** Taking any one name of a text or time after the line's last digit for such a header. That missed `text,time,private,media1`, and stopped at "Eat, sleep, post, repeat". It now takes two names of known columns.

**Tables without a time.** A later independent, model-run test of the clients joined two of those. The second header was published as a post, and so was a private row, since a header had to name a time.
Such a row cannot be told from the post "post" with the audience "public", so it ends the read with a message, unless it repeats the header. My first rule took any cell for the name of a text, which would have refused every table whose `type` is "post".
It now takes a known name in the text's own column. That still missed a header such as `caption,private`, as a model's reading of this journal pointed out.
Only a header that says who could read a post can leak one. So a row without a time also ends the read if it has the name of such a column, where that can hardly be a value. Under a column that the member has named in `--ignore-field`, `private` passes for one, and stopping there would refuse the tables that the flag is for. So such a cell is remembered, and the read ends at a later row that it would make private.
An independent test found that rule too wide, since it stopped at a blank below a `visibility` of `public`, and too narrow, since it let `checked` pass below `private`.
A name must now stand in a column that is not heard, in a row whose cells all have the shape of names. Any later value that is neither clearly public nor usual in that column ends the read. If the word has been a value before, only a flag does.
What is left cannot be told apart: a post of up to three words can stop such a table, and a blank below a joined `public` that stands under `visibility` is published.
A test of this fix showed that it took one-word posts in a table of one column for headers, and that `media1` passed for a time. Both are mended.

**Tests.** `TestAHeaderThatPassesForARowPublishesNoPrivateOne`, `TestAHeaderWithoutATimeIsNeverReadAsARow`, `TestJoinedTablesKeepTheirOwnHeaders` and `TestTablesThatWereJoinedWithinALineEndTheRead`.
