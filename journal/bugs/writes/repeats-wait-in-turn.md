Fixed since, in 4f7125cb: every write is answered within 2 s of its request.

# Overlapping repeats of a post that is over the rate wait 2 s each

In e1afeaa too. **Found by** an independent, model-run test of recorded runs.

**How it shows.** An offline device with a shared secret is at its rate, and is sent one dated post three times at once, with one `request_id`. The replies take 2, 4 and 6 s. Nothing is lost or made twice.

**Cause,** by reading. Repeats take turns. A dated post may exist already, so its refusal waits 2 s for the network, and it leaves no receipt for the next.

**Expected to fail.** `TestKnownBugOverlappingRepeatsOverTheRateAreAnsweredInTurn`.
