# One replica showed a deleted post under a late term

**Found by** reasoning about [late terms](../../decisions/late-terms.md), and shown in virtual time.

**How it showed.** "O'Brien" was deleted before `obrien` was one of its terms. One replica of `obrien` sent it, and a whole answer showed it.

**Cause.** That shard never had the tombstone, so no honest page marked the post. A post that one page of five lists is shown, since the others may withhold it.

**Fix.** A due result that under four holders list, under one of its late terms, is looked up in its author's shard. A tombstone there removes it. With no sure answer it is left out, and the page is flagged.

**Cost.** One more read for each such result, which needs a liar, a doubt or a post that is still on its way.

**What is left.** An answer that is flagged anyway shows the post if the author's shard cannot be read. A liar could also give the post to its fellows by repair, and four then listed it. [Replicas now look before they copy](../../decisions/migration-barrier.md).

**What failed.** Looking up every result of a late term cured that too. But a page of 100 for `obrien` then sent 250 kB, not 2, and at the default upload the fourth such search in a row was empty and flagged, with no liar at all.

**Test.** `TestThreeReplicasShowNoDeletedPostUnderALateTerm`.
