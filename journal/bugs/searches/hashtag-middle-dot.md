# A hashtag with a middle dot was marked only in part

Named in the project's own documents.

**How it showed.** Of `#col·legi` the page linked `#col`, and of `#coŀlegi` `#co`, which does not find the post.

**Cause.** The marked part was the tag's term, which ends at the dot.

**Fix.** The mark goes on over `·` and `・` between letters. As a query the whole tag already needed both parts side by side, so no term changes.

**Test.** `TestAHashtagGoesOnOverAMiddleDot`.
