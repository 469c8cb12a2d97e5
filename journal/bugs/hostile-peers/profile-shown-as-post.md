# One replica could have a profile shown as a post

Found by an independent, model-run test of crashes, hangs and guards.

**How it showed.** In a search among authors with no word, a replica added an author's true profile to its page of posts. The reader
showed it as a post of the year 6246 or so, or could not encode the answer at all.

**Cause.** Such a search reads with the filter that matches everything, and nothing checked a record's kind against the shard.

**Fix.** The same check as for [a card in place of a profile](card-replaces-profile.md). It also keeps other authors' posts out of a purge's listing.

**A wrong guess.** The first idea was to refuse the page and distrust its peer. But an author can put a profile on the honest replicas of a child
shard by naming that shard's position as a home, and relays of the last release pass such records on. Refusing would have let one
author silence a shard. So the record is left out, references to it count as resolved, and the rest of the page stands.

**Test.** `TestAFeedShowsOnlyItsAuthorsPosts`. Its first version passed without the fix, since it sent the liar's own profile, which was hidden as another author's.
