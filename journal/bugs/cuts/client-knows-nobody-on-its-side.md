# A client that knows nobody on its side of a cut saves nothing

**Open.** **Found by** [a review of eased tests](../../measurements/tests-put-back.md): a writer in a test of cuts had been given a member of its side.

**How it shows.** Three of twenty members are cut off with a client, and retire the rest. They save posts, and the client's stay pending until it is given one of them with `--join`.

**Cause.** A client remembers only some of the members, and all of those are beyond the cut. Nothing has been tried.

**Test.** `TestKnownBugAClientThatKnowsNobodyOnItsSideSavesNothing`.
