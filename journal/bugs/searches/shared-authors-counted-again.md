# Sixteen words among 1,000 authors were refused

**Found by** a model's trial of the documented limits.

**How it showed.** `(from:KEY …) AND (a OR b)`, which the docs advise, had too many authors from 501 keys on.

**Cause.** Keys and usernames were counted once in each alternative.

**Fix.** Each counts once.

**Cost.** Every alternative is still searched on its own. If all 16 words are common, each turns to the authors' shards, and the answer is flagged.

**Test.** `TestAuthorsCountOnceHoweverManyAlternativesShareThem` and `TestSixteenWordsAreSearchedAmongAThousandAuthors`.
