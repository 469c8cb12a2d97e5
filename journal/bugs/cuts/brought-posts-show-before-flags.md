# A whole answer had some of the posts that a returning side was bringing

**Found by** `TestARangeIsPartialWhileItsPostsAreBrought`, which failed in about one run of six.

**How it showed.** Three peers returned from a cut of 25 hours with 600 posts. In the first half second of their visit, an answer showed some of the oldest and no flag.

**Cause.** Each replica flags the range when the visit reaches it. The nearest had flagged and copied three posts before the others had heard of anything.
A reader outvotes one flag, since it may be a liar's, but shows every verified post that it is sent.

**Fix.** A replica flags, and waits for the length of the visitor's round before it keeps the first entry. By then the visitor has asked the fellows, who have flagged too.

**Rejected.** Passing the flag on in polls, or having a reader flag whatever a doubtful page adds: one liar could then flag any range. A first visit that only warns:
a replica that never finishes it must not hold up the rest, so it needs the same wait, and visitors of earlier versions would not make it.

**Cost.** Such posts are found 2.5 s later, and the range is flagged meanwhile.

**Left.** If the visitor reaches only one or two replicas, the others answer as they did [during the cut](long-cut-loses-writes.md) until it reaches them or they copy from those.

**A second cause was in the test.** It healed the cut as soon as the last post was saved. A page filled by posts of the last 5 s is whole whatever the replicas say, since nothing newer can be due.
One such answer showed a post 4 s old, and lacked newer ones. The test now waits until all are due. It then failed in 6 runs of 32 without the fix, and in none of 100 with it.
