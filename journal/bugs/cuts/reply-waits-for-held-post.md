# A reply to a held post seemed to wait for the network

**Found by** an independent, model-run test of the fixes.

**How it showed.** By reading, and then in a simulation: a reply to a held post with a wrong date was listed as waiting for the network, without end.

**Cause.** It must wait for the post's last id, and so for the member, but the list knew only of a write's own hold.

**Fix.** It is listed as waiting for `confirmation`. It has no `held`, since it is the post that must be confirmed or cancelled.

**Test.** `TestAReplyToAHeldPostWithAWrongDateSaysWhatItWaitsFor`.
