# A peer with over 256 once-hot words panicked while it folded

**Found by** an independent, model-run test of answers.

**How it showed.** Five peers took a burst on each of 520 words, and later restarted on links with a round trip of 400 ms. Seven of 20 starts ended in `assignment to entry in nil map`.

**Cause.** A holder remembers the folds of 256 homes, and a mere look at a home counted as a use. The sweep looks at all of them, so it displaced a fold that was waiting for a lane's answers.
The lane's closure then made a bare entry with no lanes to copy, and the answers were noted on that.

Had the lane been settled, there would have been no panic, but an entry with one lane copied and none left. Only its missing date kept readers from being told that all were folded.

**Fix.** A look displaces nothing, neither a fold nor a hot term's count of posts. A fold notes only lanes that it is waiting for, since a drain can still displace it.

**Cost.** None. A fold that is displaced is begun again by the next sweep, and readers go to its lanes until then.

**Test.** `TestAFoldThatIsForgottenWhileALaneAnswersClaimsNothing` and `TestLooksAtOtherHomesDisplaceNoFold`.
