# Under `murmur up` a stream ended right after `unavailable`, and quiet streams were dropped

Found by an independent, model-run test of the clients.

**How it showed.** After peer 0 was restarted, a stream through `murmur up` said `unavailable`, which promises that it goes on, and closed. A stream with no news sent nothing, so Node's `fetch` dropped it after 300 s.

**Cause.** `murmur up` passes on the stream of another process, whose last word when that goes away is an `ErrUnavailable`.

**Fix.** The server opens the stream again, leaves out the posts that it has given, and says `skipped` for the span that the last one looked after. Any stream sends a comment after 15 s of silence.

**Tests.** `TestAStreamGoesOnAfterThePeerBehindItRestarts` and `TestAQuietStreamShowsThatItIsAlive`.
