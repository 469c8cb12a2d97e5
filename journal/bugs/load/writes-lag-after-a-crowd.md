# Writes lagged after a crowd on one tag

**Open.** **Found by** a run of the lab on 800 peers, at 4fead28f.

**How it showed.** After 800 searches and 100 posts a second on one tag for 21 s, writes took up to 35 s more to be saved. [The known issues](../../../docs/known-issues/load.md) have the command.

**Cause.** Not traced.

It has not been run again since, nothing has been tried, and no test shows it.
