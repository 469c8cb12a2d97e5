# An online device's post was held for a purge that had ended

**Found by** an independent, model-run test of recorded histories.

**How it showed.** After a purge on the laptop had ended, a post on the phone was held, if its round trip was 0.7 s or some replicas stalled for 3 s.

**Cause.** A post passed a cutoff only if it met that within 2 s of its request.

**Fix.** It also passes one whose number lies over 5 s before it, if it was taken by a confirmed clock and has reached the network at least every 10 s since. A number is at least the time of its purge's survey, and replicas refuse a survey to a peer that lags by 3 s. The post's time is the lower of its stamp and the present less its age, so a network whose time has gone back passes nothing.

**Not chosen.** Comparing the times for every post: while a device is away, the network's time may go back and return. Asking the author's shard sooner, which does not help when that is what stalls. Having replicas say how long they have had a cutoff, which they would forget at a restart, and could lie about.

**Failed attempt.** That comparison was later built. It published a post from before a purge, made while the network's time was an hour back: `TestAPostIsHeldForAPurgeOfWhileTheNetworksTimeWasBack`.

**What is left.** A post that has been offline or has waited for the rate is still held for a purge of any age that its device has not heard of.

So is a backdated post on a round trip of over a second (`TestKnownBugABackdatedPostOnAFarLinkIsHeldForAnEndedPurge`). Its id depends on the purge, and is due within 2 s, which is too soon to hear of that. It could keep its id as an [exempt](posts-that-cannot-leap.md) post, but then anybody could delete it with the cutoff, which is public. We kept the hold.

**Test.** `TestAStallHoldsNoPostForAPurgeThatHadEnded`. `TestAPurgeDuringAStallHoldsThePostWhateverItsClock` guards the other side.
