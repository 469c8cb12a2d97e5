# An import starved its identity's pending writes

**Found by** an independent, model-run test of the write path.

**How it showed.** A post and a rename waited for the rate through four periods, while 120 later posts of an import were saved.

**Cause.** A waiting write asked every 4 s, and the import took every slot as each period began.

**Fix.** A write that has found a period full asks as the next begins, and an import waits a second longer than it is told to.

**Test.** `TestAWriteThatWaitsForTheRateGoesAsThePeriodBegins`.
