# With two `murmur up`, no command could reach the earlier

**Found by** a model's reading of a fix for tokens.

**How it showed.** Both reported the same `dir`, which had only the later one's token.

**Cause.** A temporary network announced itself only in the folder where commands look by default.

**Fix.** It also does in its own folder, and reports that as `dir`.

**Cost.** Its `metrics-token` is now in that folder, and so is new at each start.

**Test.** `TestAnEarlierUpIsFoundAgainWhenALaterOneEnds`.
