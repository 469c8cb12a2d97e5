# Ranges stayed flagged after single deaths and joins

**Open.** **Found by** one run of 200 processes on a busy machine.

**How it showed.** After minutes of single deaths and joins, some ranges were still flagged over a minute after the last.

**Cause.** Not traced. Nothing has been tried, and no test shows it.
