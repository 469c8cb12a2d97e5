# Joined tables were read under the first header, and a private row was published

Fixed. **Found by** an independent, model-run test of the clients and imports.

**How it showed.** Two files saved as "CSV UTF-8" were joined. The second header was called unreadable, and with the advised `--skip-bad` its `private=TRUE` was read as `public=TRUE`.

**Cause.** Each such file starts with a byte-order mark, which became part of the first column's name.

**Fix.** A table is read line by line without those marks. The same leak followed when the first file had no last line break, with or without a mark. That now ends the read, with a message.

**Failed attempt.** Taking any one name of a text or time after the line's last digit for such a header. That missed `text,time,private,media1`, and stopped at "Eat, sleep, post, repeat". It now takes two names of known columns.

**Tests.** `TestJoinedTablesKeepTheirOwnHeaders` and `TestTablesThatWereJoinedWithinALineEndTheRead`.
