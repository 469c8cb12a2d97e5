# A removed profile stayed on the replicas of its earlier names

Fixed for the renames that the removing device made.

**Found by** an independent, model-run test of the write path.

**How it showed.** After a rename and `leave`, every store still held nine copies of the last profile, bio included. No answer showed them.

**Cause.** A rename displaces the old version by writing the whole new one under the old names. The removal went only to the last names.

**Fix.** A device notes the position of each shard in which it displaces a version, and its removal goes to all of them.

**What we did not build.** A stub without fields in place of the copy: readers would take it for a removal, and neither replicas nor a peer that serves an app can sign one. A list of former names in each version: that is a new record format, and publishes the link that the removal is to erase.

**What is left.** The copies from a rename on another device, or before this release.

**Test.** `TestARemovalReachesTheShardsOfEarlierNames`.

**Expected to fail,** for what is left: `TestKnownBugARemovedProfileStaysUnderANameFromAnotherDevice`.
