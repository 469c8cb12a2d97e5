# Flags came back when retired members returned

**Open.** **Found by** runs of 13 and 14 processes.

**How it showed.** Members that had been retired returned after all. Answers were flagged again, and writes waited, for a little over a minute. The cause is not traced.

**Tried.** To repeat it in virtual time: six of thirteen crash and are retired, the loss is accepted, and the six start again together. One survivor searched for ten words every second for two minutes.
No answer was flagged in 16 runs. That does not show that it is gone, as we did not have the first runs' sequence, and timed no writes. So there is no test.
