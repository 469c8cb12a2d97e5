# A key's own purge never starts on a slow link

**Found by** an independent test of 38be699d, on real processes.

**How it showed.** `delete --all --key` fails five times of five at round trips of 0.7, 1.2 and 2 s, and at 128 kbit/s with 100 posts. So does 4fead28f.

**Cause.** `composeCutoff` and `submitCutoff` have a fixed 2 s.

**Fix.** None yet, and no test shows it.
