# Pages of 100 were flagged a minute after a heal

**Open.** **Found by** two runs of processes.

**How it showed.** A minute after the faults had healed, a burst of pages of 100 had seven flagged.

**Cause.** Not traced.

Nothing has been tried, and no test shows it.
