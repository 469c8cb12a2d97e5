# The first Ctrl-C did not end a command that waited for input

Fixed. **Found by** an independent, model-run test of the clients.

**How it showed.** At "Type yes to go ahead", in `post -` and in `identity import`, it took a second Ctrl-C. Nothing was written.

**Cause.** The first signal only cancels the command's context, which a blocked read does not notice. `--key` and `--payload-file` did the same on a pipe or a terminal.

**Fix.** All four reads go through `awaitInput`, which returns at the interrupt and drops what was read. The command exits with 1 and says that nothing was changed. An import reads only regular files.

**Test.** `TestAnInterruptEndsACommandThatWaitsForInput`.
