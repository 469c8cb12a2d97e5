# After a retirement, restarts in turn make stops slow

**Open.** **Found by** an independent, model-run test of the operator's tools.

**How it shows.** Four of nine are killed and retired. 70 s later the other five are restarted, 10 s apart. The later ones take 42 to 104 s to stop, in four runs of four. 4fead28f never waits for last copies, and stops at once.

**Cause.** Not traced. A restarted replica of a flagged range seems not to serve it for about a minute. `holdsAllOfOurs` needs `Serving`, while `Shortage` counts by `hasFirstCopy`, so the status gives no warning.

No fix was tried, and there is no test.
