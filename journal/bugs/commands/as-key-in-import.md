# `import` and `profile` did not take a key for `--as`

**Found by** an independent, model-run test of the clients, from the code.

**How it showed.** Both said that no identity has that name, though the commands that write take it.

**Cause.** They looked the identity up themselves, by name alone.

**Fix.** Both use one look-up, which tries the name and then the key, as the peer does.

**Test.** `TestAKeyStandsForItsIdentityInEveryCommand`.
