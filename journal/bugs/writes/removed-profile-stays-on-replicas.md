# A removed profile stayed on the replicas of its earlier names

**Found by** an independent, model-run test of the write path.

**How it showed.** After a rename and `leave`, every store still held nine copies of the last profile, bio included. No answer showed them.

**Cause.** A rename displaces the old version by writing the whole new one under the old names. The removal went only to the last names.

**Fix.** A device notes the position of each shard in which it displaces a version, and its removal goes to all of them.

**What we did not build.** A stub without fields in place of the copy: readers would take it for a removal, and neither replicas nor a peer that serves an app can sign one. A list of former names in each version: that is a new record format, and publishes the link that the removal is to erase.

**Renames on other devices.** Those notes miss the copies from a rename on another device, or by an earlier release. The other device may be gone, and notes at the author's replicas would not follow the shard as peers change.
Only a copy's holders are sure to know of it. So each shard's first replica walks its store for profiles that lie under none of their own names, looks up the present version, and stores that in their place. The other holders copy it.

**Cost.** Every 20 s a storing peer reads up to 512 entries, and makes one lookup at most. Such a copy thus goes within a minute in a small network, and within about an hour on a peer with 100,000 shards, plus 20 s for each renamed member that it sees to.

**Tests.** `TestARemovalReachesTheShardsOfEarlierNames` and `TestARemovalErasesTheProfileUnderANameFromAnotherDevice`.
