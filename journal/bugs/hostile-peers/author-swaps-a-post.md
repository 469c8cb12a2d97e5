# An author can swap a post for a twin, or change its labels

Open. One fix was built and failed.

**Found by** the project's own documents, on [epochs](../../decisions/purges-by-epochs.md#the-epoch-in-the-id) and [edits](../../decisions/editing-a-post.md). No test had shown either.

**How it showed.** "ferry runs" and "ferry sank" got one id in 375 million tries, which took one core 89 s. Their author published them in turn, and the id then gave the second text with no `edited`.
An edit that was signed with other labels replaced its post likewise. Either takes a changed client, and touches only that author's own posts.

**Cause.** An id with an epoch has 56 free bits. An edit only names its id, and nothing ties its labels to that.

## Built and not kept: holders compare

A replica refused a write of a first version over a different first version, and of any version with other labels or another payload than the one it held.

| Among 12 members, one run each | The id gives the twin | The id gives other labels |
|---|---|---|
| The author alone | no | no |
| With one replica of the author's shard | yes | yes |

That replica offers the second version by repair. The author chooses their key, and with it the replicas, so anyone who runs one member can draw a key that has it.

Repair cannot refuse as well. A holder that got the second version first would then keep the first out, and the copies would differ for good. Nor can any order of the two be right: each is signed, and nothing in them says which came first.
The shards of a word or label that only the second has hold nothing to compare it with.
So the check stops only those who run no member. It could also hold up an honest edit for good, once a thief of the key had left other labels in some shards. That was reasoned, not run.

## Why a new layout does not help

These were not built.

| Idea | Why not |
|---|---|
| Give the epoch bytes of its own | The sixth release stored posts in the present layout, which must stay valid. An author can sign that layout at any time, with any date. A draft would also get a second id, and released apps compute the old one. Without an epoch, twins still take only 2^48 tries. |
| Have an edit prove its labels against the id | The id hashes the labels and then the text, so the proof must show the text that an edit is meant to erase. Stored edits have no proof, and must stay valid too. |

An app that must be sure of what it answered can keep the result's `signed` bytes.

**Tests.** Expected to fail, alone and with a replica: `TestKnownBugAnAuthorSwapsAPostForItsTwin`, `TestKnownBugAnEditChangesAPostsLabels`.
