# A short burst dated in whole seconds gave a word 256 lanes

Found by an independent, model-run test on real processes.

**How it showed.** After 170 posts a second for 12 s, dated in whole seconds, each search for the word uploaded about 250 kB, and some came back empty and `partial`.

**Cause.** The home's replicas measured the term by one random lane. Lanes go by 33 ms slices of the date, so a second's posts share one: 170 a second read as 5,200 with 64 lanes.
One high look by any replica was enough, and the next range got as many lanes.

**Fix.** A count that calls for more lanes must be borne out by three other lanes, and the lowest of the four counts. A lane that does not answer is no argument against.
The median of three was rejected on paper: two of three lanes out of sixteen are busy in about one look of forty, and a flare has dozens of looks.

**Cost.** A term gets more lanes one lookup and one round trip later. Hand-overs are permanent, so a word that has 256 lanes already stays dear until newer posts fill its page.

**Tests.** `TestPostsDatedInWholeSecondsDoNotCallForEverMoreLanes` and `TestLanesThatAreAllTooBusyCallForMore` in `internal/replica`.
