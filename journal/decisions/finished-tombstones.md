# Evidence that a delete is saved

## The problem

A tombstone in its author's shard, with no duty beside it, was taken to mean that its post's terms had it. That is a
lack of evidence. If the three replicas with the duty failed, and the others had the tombstone without it, a repeated
delete said `saved` while the post showed.

## Options

| Option | Verdict |
|---|---|
| Store the author's signed word that it is done | An app's gateway cannot sign it, nor can the holders that finish for a lost phone. Every delete of an earlier release would lack it, so its repeat would stay pending for ever. |
| Have a quorum of holders sign it | Their keys mean nothing once the set has changed, and deletes are repeated years later. |
| **Mark the tombstone that is not finished** | Chosen. The end state is the old one, so terms, readers, rechecks and stored tombstones needed no change, and repair spreads it for nothing. |

The mark is a byte that the signature does not cover. A hostile holder can take it off, and repair then spreads that.
But no duty ends for it, and a holder that has the duty still shows the post to a repeat, which then clears the terms
itself.

## One replica's word

We first thought that a lie could work only where the duty's holders had failed. That was wrong: the post may never have
reached its author's shard, so that nobody has a duty. The writer also believed `Finished` from any one ruling, even
a gate's. One liar thus ended a delete that was waiting for its post.

Now it takes three free signatures of the author's shard that say so. If only some do, the writer waits a round trip and
a half for the rest, so that one quick liar cannot keep a repeat pending. Other deletes wait no longer than before.

That did not stop a holder that stored the finished tombstone, since repair gave it to the honest ones. It could also
just write it to them.

| Cure | Verdict |
|---|---|
| A replica that has the post's recall never says `Finished` | Recalls stay, so a delete that the holders finish when its post comes would be pending for ever. The liar also sees the tombstone before the recall is written. |
| Each replica notes that it has met the post | The usual end of a recall is that the post's device drops it unsent, so no replica meets it. The notes would also leave with their replicas. |
| The mark proves knowledge of the post | A post that shows under a word can be found there. |
| Every copy of the mark takes three holders' word | When three peers join a founder, only one has it. All old deletes would then be pending when repeated. |
| **A holder that has caught up, and has not met the post, wants three holders or the author** | Chosen. |

Such a holder keeps the tombstone as unfinished. Its fellows then still list the finished one as news, so each is asked
in turn, and no request had to be added. The first version forgot that a holder can also bring entries by a visit. A device that has no post to show signs a claim on slot 0 of period 0, which a
gateway can do too. That costs about 130 bytes a write, and only then.

A holder that is making its first copy believes whom it copies from, as does a child that is handed a range. A liar that
gets two newcomers that way has its three, and an earlier release left the same bytes. So where the post has a recall,
the mark [now needs the author's note, or a pass of the ring](../bugs/purges/finished-mark-by-hearsay.md).

## What it costs

Twenty deletes of posts of six words, from a client 45 ms from 20 members, in virtual time:

| | Median | The client's upload |
|---|--:|--:|
| Before | 694 ms | 21.7 kB |
| Finishing before the reply | 918 ms | 24.5 kB |
| Finishing after it | 692 ms | 24.5 kB |

The second row was the first version. Nothing needs the wait: until the finished tombstone is written, the holders
keep their duty, and finish it themselves.

## Repeats on a slow link

On a link on which no delete ends within its 2 s, a caller who polls by repeating would never see `saved`. So the end
of a delete was kept for five minutes, and told once. Now a repeat always goes to the network, and says `saved` after
its 2 s if this run of the peer has seen that delete through, and has not met the post since.

## An import's edit

A delete names one version, and an import on another device may publish the next while the delete is pending. So a
delete that has waited lists its post's second before it ends, and deletes the later edits with the same mark of their
source. If it knows only the id, it asks about each edited post of that second. Edits that its own peer made are left:
that is how an import replaces a post. Two rows without marks cannot be told from two posts, so they are left too.
