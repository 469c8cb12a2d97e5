# A round read its delivery while the next try wrote it

**Found by** the race detector, in an independent, model-run test.

**Cause.** A round lingers to reach the fourth and fifth replicas. Its requests read `delivery.tried` and `delivery.thrifty`, which the end of the try and the next attempt write. No wrong answer is known from it.

**Fix.** A round copies both when it begins.

**Test.** The tests of `internal/node` under `-race`.
