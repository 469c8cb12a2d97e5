# One replica showed a deleted post under a late term

**Found by** reasoning about [late terms](late-terms.md), and shown in virtual time.

**How it showed.** "O'Brien" was deleted before `obrien` was one of its terms. One replica of `obrien` sent it, and a whole answer showed it.

**Cause.** That shard never had the tombstone, so no honest page marked the post. A post that one page of five lists is shown, since the others may withhold it.

**Fix.** A due result that under four holders list, under one of its late terms, is looked up in its author's shard. A tombstone there removes it. With no sure answer it is left out, and the page is flagged.

**Cost.** One more read for each such result, which needs a liar, a doubt or a post that is still on its way.

**What is left.** An answer that is flagged anyway shows the post if the author's shard cannot be read. By reading, a liar can also give the post to its fellows by repair, as it can any that was never admitted. Four then list it.

**Test.** `TestThreeReplicasShowNoDeletedPostUnderALateTerm`.
