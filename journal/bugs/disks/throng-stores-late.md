# A hundred newcomers to five peers store only after nine minutes

**Open.** **Found by** an independent, model-run test, once, at 4aacf34. It repeats in virtual time.

**How it shows.** Five peers with the default upload hold 17,000 postings. Of 100 that join together, none stores after 520 s, and all do after 560 s. Every answer meanwhile is whole, so no promise breaks.

**Cause.** A newcomer copies its five stretches before it takes its place. Among five members that is most of the ring, and the five share their upload evenly among the hundred.
Served a few at a time, each would shrink the others' windows and then send to them.

**Why it is left.** A line at the sender gives a stranger who never joins a way to keep everybody else out. That was not built.

**Test.** `TestKnownBugAThrongOfNewcomersStoresLate`.
