# An empty name erased the default identity

Found by an independent, model-run test of the clients.

**How it showed.** `murmur identity remove "$NAME" --yes` with NAME unset erased the secret of `default`. `leave --as ""` deleted its posts too.

**Cause.** In Go the empty string means "none was named", and the commands passed an empty argument on as it was.

**Fix.** Before any command runs, an empty identity name, `--as`, `--import`, `--dir` or `--api` is refused. The last two had the same fault: they fell back
to another peer. The HTTP API [refuses an empty `as`](as-in-wrong-place.md) in a write. In Go an empty `As` still means the default, since it is the zero value.

**Test.** `TestAnEmptyNameIsNotTheDefault`.
