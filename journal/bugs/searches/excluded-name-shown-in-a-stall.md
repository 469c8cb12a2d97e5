# `-from:@name` showed that author while the name's shard stalled

**Found by** an independent, model-run test of recorded histories.

**How it showed.** With the holders of a username paused, `storm -from:@bot` was `partial` and held all of the bot's posts. A live search gave them, and never took them back.

**Cause.** A lookup that failed gave no bearers, so nobody was excluded. A lookup that was only in doubt could also give a former bearer, whose posts `from:@name` then showed.

**Fix.** Only a whole lookup gives bearers. An alternative that excludes a name without one is not asked, and the answer is flagged.

**Rejected.** A stream could keep the bearers that it last knew. But somebody may take the name meanwhile, and a stream cannot take a post back.

**Cost.** While a name's shard is flagged, queries with that name give nothing, and their streams say `unavailable`. Keys are not affected.

**Test.** `TestAnExcludedNameStaysExcludedWhileItsShardIsSilent`.
