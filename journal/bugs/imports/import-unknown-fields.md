# Imports published private chats, and rows whose audience field looked bland

Found by an earlier model-run check, and named in the project's own documents.

**How it showed.** Chat logs, text messages, password-protected blog posts and rows with `tier: 2` were published with no question. So were the notes of a Misskey account that had hidden them all.

**Cause.** A field was let through unless its name or value looked suspicious. Each test found names that did not.

**Fix.** In a record of no known format, every field that is not understood needs the member's word: an answer at a terminal, or `--ignore-field` for each. The command first shows the fields'
values and some posts. Misskey's notes need `--was-public`, as tweets do.

| Rejected | Why |
|---|---|
| A list of harmless names, such as `url` | It is one more guess: the address may be that of a message. |
| One flag for all fields | A later export with a new column would pass unseen. |
| Asking only about fields that are filled | A blank `approved` says something too. |

**Cost.** A script that imports a file with other columns stops until it names them. The message has the flags to paste.

**Left.** A file with only a text and a time says nothing, and is published.

**Tests.** `TestFieldsThatAreNotUnderstoodNeedTheMembersWord`, `TestPlainFilesNeedNoWord`, `TestMisskeyNotesNeedTheMembersWord`.
