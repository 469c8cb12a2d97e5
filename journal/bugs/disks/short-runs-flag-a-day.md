# Many short runs were taken for restored backups

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After nine short runs of a network, or eight restarts of one peer while the rest were off, every answer was `partial` for a day. No disk was old.

**Cause.** A disk keeps the stamps of eight earlier runs. A stamp whose run had merely aged out passed for one that was lost.

**Fix.** The count of stamps now goes on from run to run. A lost stamp is later than the copy's last, so one that is earlier than a full lineage's oldest has only aged out.
And a run gets no stamp until it changes something or lasts a minute, so a crash loop pushes nothing out.

**Rejected.** Rising run numbers: a restored disk would pass after any eight restarts. With rising counts it must first make as many stamps as it lost, unheard by any fellow.

**Cost.** Polls carry the whole lineage for a run's first minute. The rule applies once a store's eight runs are all of this version.

**Test.** `TestManyShortRunsAreNotTakenForOldDisks`.
