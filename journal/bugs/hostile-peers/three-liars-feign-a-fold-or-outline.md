# Three liars feigned a fold, or an outline

**Found by** an independent, model-run test of [the fourth holder](three-liars-give-a-whole-answer.md), on real processes. 4fead28f has both.

**How it showed.** Beside four honest holders that answered at once, three replicas called a word's lanes folded, and whole answers lacked up to 289 of 800 posts.
Three that misdated a busy word's oldest post ended 50 of 109 walks early, with no flag.

**Cause.** The rule of four had reached pages and hand-overs, but folds and outlines each counted for themselves.

**Fix.** A fold goes by the standard of the page that it is on. An outline takes four at each of its three steps, and standbys are asked when replicas are late.

**Cost.** Lanes are read until four holders have folded them, and the home until four contacts have its outline.

**Tests.** `TestThreeReplicasFeignNoFold`, `TestThreeReplicasFeignNoOutline` and `TestOnlyFourOutlinesThatAgreeEndASearch`.
