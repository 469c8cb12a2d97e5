# Processes flagged more answers than under the fifth release

**Open.** **Found by** single runs of a few hundred processes.

**How it showed.** 3.2% of answers were flagged with a fifth asleep, and 1.9% with stalls, naps and a quick turnover. The fifth release flagged 1.9 and 1.1%. One range was still flagged 75 s after the last death.

**Cause.** Not traced. With one run each, the difference may be chance.

Nothing has been tried, and no test shows it.
