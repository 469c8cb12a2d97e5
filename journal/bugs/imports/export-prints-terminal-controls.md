# An export printed a stranger's control characters

**Found by** an independent, model-run test of the clients.

**How it showed.** `murmur export --as KEY` wrote U+009B, U+009D and U+202E as they were. The same test suspected that removing the identity during an export cut it short with no error, which a unit test confirmed.

**Cause.** The export had an encoder of its own, without the escaping of `--json`. It asked for each page by the identity's name.

**Fix.** Both use `text.PrintableJSON`. From its first post on, an export asks by that post's key.

**Cost.** None. The lines mean the same.

**Test.** `TestAnExportCannotSteerATerminal` and `TestAnExportStaysWithTheKeyThatItBeganWith`.
