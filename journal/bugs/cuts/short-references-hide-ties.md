# Short references let liars hide a post among its ties

**Found by** the project's own reasoning, as an expected failure and in [ties](../../decisions/ties.md).

**How it showed.** Three holders and a relay dated twenty posts like a saved one, and a proven page had theirs and lacked it. A new test showed the same for a person behind farther names.
By reasoning, one replica or relay can do so alone with two posts that share a reference, which takes 2^32 hashes: it sends the lower for the higher.

**Cause.** A reference has a time and half a sum. It gives neither a post's place among its ties nor a person's rank, so a reader took whatever was listed after a page's last record to lie below that.

**Fix.**

- A page that votes prove may not end inside a run of ties. Relays send the whole run, which is at most what the holders list.
- A page of people ends at a name only if each unsent result follows it on four votes, or on all that list that result.
- A replica's page gives the rest of the sum for each reference that a tie follows. A record that differs there says nothing of how far the page reaches.

**Not taken.** Longer references everywhere would have needed a new wire, and cost every search about 2 kB.

**Cost.** Eight bytes for each tied reference. A hot page that ends among ties is up to twice as long, and if they do not fit one reply it has no proof. Relays of the release before send no such run, so their pages then have none either.

**What is left.** Two versions of one profile that share a reference could still move the end of a page of people. That was [mended later](../writes/profile-twins.md) for replicas.

**Test.** `TestThreeHoldersAndARelayCannotHideAPostAmongItsTies`, `TestThreeHoldersAndARelayCannotHideAPersonBehindFartherOnes`, `TestATwinOfAListedPostHidesNoneOfItsTies`, and for the senders
`TestASignedPageEndsWithAllTiesOfItsLastPost` and `TestAPageGivesTheWholeSumsOfReferencesThatTiesFollow`.
