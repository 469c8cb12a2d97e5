# Peers stayed busy after their faults had ended

**Open.** **Found by** one run of 540 peers.

**How it showed.** A minute after the faults they still used seven cores, against 1.5 before.

**Cause.** Not traced.

Nothing has been tried, and no test shows it.
