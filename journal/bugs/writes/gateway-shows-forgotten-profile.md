# A gateway that had forgotten a profile could show an older version

**Found** when the gateway's disk was bounded, and listed then as its cost. But it breaks the fourth promise for any caller that does not remember versions.

**How it showed.** A gateway shows a new bio, and erases its profiles since they take 32 MiB. It then reaches only two holders that were cut off before the change. Its flagged answer has the old bio.

**Cause.** A peer never goes back because it merges each profile with the one on its disk. Once that is gone, two things can be older: a whole answer in the first 10 s of a change, and any flagged one.

**Fix.** The gateway notes its surplus, waits a minute, and erases only the versions that are still the same. It also notes on disk that it has forgotten some.
From then on a flagged answer shows only the people that are on its disk, as it does when the disk is full. A whole answer shows anybody, and stores them again.

**Not chosen.** Keeping only a key's prefix and version would hold two million people, but callers can make it see more, and fields merge one by one. A Bloom filter of the forgotten keys fills up for the same reason, and then acts as the flag does.

**Cost.** On a gateway that has ever forgotten, flagged answers lack the people that it has not shown since. The surplus is in memory for a minute, at about three times its size.

**Left.** An answer that names a `lost` or `accepted` gap still shows whom it finds, or such a range would show nobody for good. And a rename that stays pending for over a minute can be forgotten while the old name's shard has the old version.
A folder that forgot profiles under the last release has no note of that until it does again.

**Test.** `TestAGatewayThatHasForgottenAProfileShowsNoOlderOne`.
