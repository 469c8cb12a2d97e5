# Frequent nappers were kept out, and every answer was flagged meanwhile

**Found by** an independent, model-run test of recorded runs against every promise.

**How it showed.** The same five of ten peers slept for 24 s again and again. After the tenth nap all answers stayed `partial` for 70 s, with every peer running.

**Cause.** A peer that keeps dropping out waited up to two minutes before it was a member again. Meanwhile the others' roll calls counted it as unheard.

**Fix.** It does not wait while three or more, and over a quarter of its baseline, are out. Whoever wakes too late to see that waits 40 s at most, which is within the minute that flags may last.

The first attempt waived the wait in a split, and changed nothing: the sleepers' votes make the rest whole as soon as they wake.

**Cost.** A peer that naps more than six times an hour comes back sooner, and its neighbours copy more.

**Test.** `TestFrequentNappersAreNotKeptOutWhileManyAre`.
