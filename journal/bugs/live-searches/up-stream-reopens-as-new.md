# Under `murmur up`, a resumed stream remakes a removed identity, or ends on a name that is nobody's

Found by an independent, model-run test of the fixes to live streams.

**How it showed.** Streams for `from:me` and `from:@ana` were open. The default identity was removed, ana took another name, and then the peer behind the API restarted.
There was a default identity again, with a new key, and the second stream ended with "nobody is called @ana". The first came with [resuming](up-stream-ends-on-unavailable.md).

**Cause.** `resumed` asks again with the same request, so the peer does what is meant for a first opening: `meFromNowOn` makes the default, and `planFor` refuses a name that nobody has.

**Fix.** The request says that it resumes, and from when (`resume`). Such a stream begins as one that has opened. And [no stream makes an identity](../page/page-remakes-removed-default.md) any more.

**Tests.** `TestAResumedStreamDoesNotRemakeARemovedIdentity` and `TestAResumedStreamGoesOnWhileNobodyHasItsName`. They break the stream off, and leave the node running.
