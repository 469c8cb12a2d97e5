# Three hostile replicas hide posts, show deleted ones and stop writes

The promises now assume that it does not happen. **Found by** the project's own documents.

**How it shows.** With the honest holders late, a whole answer has 1 of 4 posts, or a deleted one. Three that sign excuses and deny their fellows polls, or four that sign excuses, keep a post pending for as long as the test runs.

**Cause.** Three of five are a quorum. A reader that hears only them sees just what it would see if they were honest and the other two had crashed, and that case must be answered. A jury cannot tell an excuse from an honest lack of a lease without two honest fellows that have one.

**No fix exists within the promises.** For the pages, a reader would have to flag every answer that lacks a fourth, and so every answer after two crashes, which the system must survive. Four hostile holders would then do the same.

For the excuses, take four honest replicas that have lost their leases, and a hostile fifth that claims one. Its jury sees four excuses and one grant, just as when the four are hostile and the fifth is honest. To convict in
one case is to let one peer have four honest ones banned in the other. With three that also deny polls, all five truly or falsely lack a lease, and nothing shows who denied whom. To compel them without any lease
would save posts under a set that may have been retired, which loses them.

**Expected to fail.** `TestKnownBugThreeReplicasHidePosts`, `TestKnownBugThreeReplicasShowADeletedPost` and `TestKnownBugReplicasThatSignExcusesKeepAWordPending`.

**A part that could be fixed.** On 100,000 peers, three showed deleted posts although two honest replicas had answered. Any three pages without a mark overruled the others, to spare a round trip after one liar's false mark. It now takes four, as it does to hide a post.
That was not enough, since empty pages have no marks either: see [mixes of liars](../../decisions/mixes-of-liars.md).

**Set aside by reasoning: a ban without guilt.** A jury could empty the places of all replicas that make excuses for long, honest or not, and the standbys would go on. But an honest set makes the same excuses while it lacks
voters or upload. Banning it then takes the only copies away from a range in trouble, and adds repair to an overload.
