# Under `murmur up`, a resumed stream remakes a removed identity, or ends on a name that is nobody's

Open. Found by an independent, model-run test of the fixes to live streams.

**How it showed.** Streams for `from:me` and `from:@ana` were open. The default identity was removed, ana took another name, and then the peer behind the API restarted.
There was a default identity again, with a new key, and the second stream ended with "nobody is called @ana". The first came with [resuming](bug-up-stream-ends-on-unavailable.md).

**Cause.** `resumed` asks again with the same request, so the peer does what is meant for a first opening: `meFromNowOn` makes the default, and `planFor` refuses a name that nobody has.

**Not fixed, and not tried.** The request has to say that it resumes, which takes a new parameter of the API, carried through the client, the node and the reader. The peer would then use `me` and `replan`.

**Tests.** `TestAResumedStreamDoesNotRemakeARemovedIdentity` and `TestAResumedStreamGoesOnWhileNobodyHasItsName`, both expected to fail. They break the stream off, and leave the node running.
