# A phrase with a tag missed the other spellings of its words

**Found by** an independent, model-run test of the clients.

**How it showed.** `"happy mothers day @ana"` did not find "Happy Mother's Day @ana", with no flag.

**Cause.** A hashtag or mention has no second reading, so that `#mothers` does not find `#mother's`. The match left that reading out for the whole phrase.

**Fix.** The phrase may be in the second reading, if each of its tags is in the first. The terms are unchanged, so stored posts are found.

**Cost.** A peer of the second release takes such a result for one that does not match. Until it is upgraded, it refuses that page and distrusts its sender.

**Test.** Two rows of the table in `internal/text/kinds_test.go`, which failed before.
