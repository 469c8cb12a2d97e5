# The module's check of usernames dropped true matches

**Found by** an independent, model-run test of [that check](module-takes-usernames-on-trust.md).

**How it showed.** A stream of 16 usernames rejected 20 of 60 posts after four quick searches. No post passed for a name with a lone Hangul letter.

**Cause.** Each page and each rejected post asked for all names again, and a 429 counted as nobody. The name was normalised before it was folded.

**Fix.** A client keeps each name's bearers for 10 s, and waits out a 429. Any other failure throws, so that the app can resume. The name is folded as typed.

**Test.** The test of usernames in `js/murmur.test.mjs`.
