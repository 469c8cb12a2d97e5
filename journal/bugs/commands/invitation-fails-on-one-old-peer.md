# One stranger of another version spoiled an invitation

**Found by** an independent, model-run test of links.

**How it showed.** One of five addresses had passed to a peer of the last release. If it answered first, the joiner exited and advised an upgrade.

**Cause.** The joiner passed over seeds of other networks, but stopped at the first that it could not understand.

**Fix.** It drops that address too, whether the version or the rules are strange, and asks the rest. It reports the first such error if none of them fits within 3 s.

**Rejected.** Waiting for the rest without end. A joiner that is itself too old would hang on one dead address.

**Test.** `TestOnePeerOfAnotherVersionDoesNotSpoilAnInvitation` and `TestAJoinerNamesTheVersionIfNobodyElseAnswers`.
