# A gateway's feed said `current` half a minute behind

**Fixed. Found by** an independent test on processes. No post was lost.

**How it showed.** One caller of an idle gateway followed 1,000 authors, among eight members at the default upload. The stream's first `current` came while it lacked posts of 26 to 49 s. It said `unavailable` only once they were 76 to 134 s old.

**Causes.** Two first pages ran out of time, so the third was cut to six posts. The stream then filled it by reading all 1,000 shards again, below those, which took 30 s.

1. The count of its wait was cleared after the fill, though the top of the page had aged meanwhile.
2. The fill's reads counted as the page's, so the next turn was due in 100 s and not 50.
3. A feed is excused the upload that its own reads take, which was 20 s of the 30.

**Fix.** The count is cleared before the fill, nothing is excused until the stream has opened, and the fill's reads set no pace. Such a stream gives its opening posts, and says `current` after its next turn.

**What failed.** With only the first two mended, two gateways of four still said `current` 35 and 39 s behind, and took it back a second later. With all three, six of eight said it within 200 s, at most 7 s behind. They said `unavailable` again when the oldest post that they lacked was 22 to 31 s old.

**Cost.** The first `current` of such a feed comes a turn later, after about 200 s. The other two had not said it by then.

**Left.** The feed is as [late](feeds-starve-in-silence.md) as before. Between turns, a feed of 1,000 that has no watches can be 50 s behind, as the API's reference says.

**Tests.** `TestAFeedIsNotCurrentAfterFillingItsFirstPageTookLong` and `TestFillingAFirstPageDoesNotPutOffTheNextHead`.
