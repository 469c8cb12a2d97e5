# `--newest` deleted a post that came from another service

**Found by** an independent, model-run test of the fixes.

**How it showed.** A post on Facebook had the second of one that was imported from Instagram. The import advised `--newest`, which deleted Instagram's for good.

**Cause.** [Any post from Meta](../imports/import-doubles-edited-meta-posts.md) could replace an unmarked one, and none of its three services made marks.

**Fix.** Their posts are marked with the service, and replace only a post with the same mark.

**Cost.** Readers can tell which service a post came from. An edit of a post that an earlier release imported goes beside it under `--newest`, and the old one must be deleted by hand.

**What is left.** Two posts of one service and second share a mark. One that a later import adds is counted in the earlier import too.

**Test.** `TestTheNewestExportOfMetaDeletesNoPostFromElsewhere`.
