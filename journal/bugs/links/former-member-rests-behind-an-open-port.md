# A former member rested for minutes after its port had opened again

**Found by** `TestANetworkComesBackAfterRoutersRestartWithNewAddresses`, which failed on about one seed in 60, always among nine members. A change of timing elsewhere moved that to CI's seed.

**How it showed.** A router restarted, and mapped its peer's port again a minute later. Two minutes after that the peer still took itself for unreachable, and stored nothing.

**Cause.** A log of every round showed it. While the port was closed, one round found a stranger blocked. That makes a peer a client behind a NAT, and such a client rests for five and a half minutes at a time once it has eight contacts, which takes nine members.
Its test was due 64 s after the last, and was put off until the end of the rest. The movers whose rounds had only been silent tested every 16 s.

**Fix.** A peer that has been a member puts off no test of reachability. It rests from its other calls as before.

**Test.** That one, unchanged. Seed 1 fails without the fix. With it that passes, and so does the case of nine members on seeds 1 to 60.

**Cost.** A former member that stays behind a NAT wakes its radio for about ten more tests in its first 17 minutes, and then for one in ten minutes.

**What is left.** The pause still doubles, so a port that was closed for some minutes is noticed within as many again, unless the peer itself has had it mapped (`TestKnownBugAnOpenedPortIsNoticedAfterOverFiveMinutes`).
