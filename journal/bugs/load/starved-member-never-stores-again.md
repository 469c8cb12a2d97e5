# A member that had been starved never stored again

**Open.** **Found by** one run.

**How it showed.** It had stopped storing for want of processor time, and did not begin again.

**Cause.** Not traced.

Nothing has been tried, and no test shows it.
