# The JavaScript module dropped people whose names were typed with a zero-width space

**Found by** an independent, model-run test of the clients.

**How it showed.** A peer found a Khmer name by its words in another order, and `people` rejected it. `follow` also left out `only_late`.

**Cause.** It did not part words at U+200B or at control characters, as a peer does.

**Fix.** It does, and passes that field on.

**Test.** Two cases in `js/murmur.test.mjs`.
