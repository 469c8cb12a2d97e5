# An import that gave posts new ids broke their threads

Fixed for the replies that are imported with their parents.

**Found by** a review of the known issues.

**How it showed.** After `import --restore`, every reply named its parent's deleted id. After a move to another key, as a theft calls for, every reply named the old key's post.

**Cause.** A line's labels were published as they were.

**Fix.** The lines that others name go first, each after its own parents, and a reply then names what they have become. Dates cannot give that order, since a slow clock can date a reply first. Lines and posts are now compared by the second of each id that they name. Otherwise a reply would be doubled wherever its parent's id differs: beside an earlier release's copy, or after a second restore of the parent.

**The same test showed another bug.** `--restore` did not look for [a copy a few microseconds away](exports-around-a-restore-double-posts.md), since it counted on stepping onto its own. Under another key no delete makes it step, so the exports from around a restore doubled each post. It now pairs lines with copies as any import does. A line that is left over steps past those copies, or an interrupted restore of equal posts would come out short.

**Cost.** A file with a reply to its own author is read once more, and the parents stay in memory. A chain of replies is published one at a time. A reply that is relabelled heeds the deletes of its time even with `--despite-deletes`, since its id no longer shows that it was deleted.

**Left.** A reply that stays on the network, as another person's does, still names the old id: `TestKnownBugAReplyThatStaysLosesItsRestoredParent`. Only its author can sign it. The parent could name its former id, and threads follow that. But a delete would then no longer part a post from its replies, and every reader of `reply:` would need the rule. Nor are the threads of an earlier import mended: that would delete posts which others may have answered.

One file that joins both exports still doubles posts. Where the exports meet, the dates mostly stop falling, which could tell them apart. But a sorted file has no such place, and a reversed one has it at every line, where that guess would drop posts. [A later fix](joined-exports-double-restored-posts.md) has found a way round that.

**Tests.** `cli/import_replies_test.go`.
