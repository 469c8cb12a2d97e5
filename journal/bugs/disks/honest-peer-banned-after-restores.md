# An honest peer was banned after two restores and a full store

**Open.** **Found by** one run.

**How it showed.** Its neighbours banned a peer that had been restored twice, and whose store was full.

**Cause.** Not traced.

Nothing has been tried, and no test shows it.
