# Answers had no flag while old posts gained their late terms

**Found by** a model-run reading of the promises, which had left the case out.

**How it showed.** After an upgrade, a whole answer for `obrien` lacked old posts with "O'Brien" for as long as their loans took.

**Cause.** The word's replicas see what they would if nobody had written it. Only the holders of the author's shard know better.

**Fix.** Each such holder asks the late terms of its old posts, without waiting for loans, and tells those that lack any. The replicas flag the term as they do for restoring, on the word of three members of their table.

**Not chosen.** Telling of copied posts too. One hostile fellow can supply any number, and would have honest holders flag any word.

**What failed.** At first only a holder's own word ended its part of the flag. `TestOldPostsGainTheirLateTermsThoughTheirHoldersAreReplaced` then had all its posts under a flag, since others had brought them. So a holder names up to 64 posts, and the replica ends the flag when it has those.

**Cost.** Once after an upgrade, each holder makes one more round for each late term of a post, and one for each such term. It repeats that every minute for the terms that lack something.
If holders leave with more than 64 posts lacking under a term, or more than 32 such terms at one replica, their flag lasts half an hour.

**Left.** There is no flag until three upgraded holders have come to a post, at replicas that are not upgraded or whose tables lack them, or from half an hour after they have left. `TestKnownBugALateTermHasNoFlagWhileUnderThreeHoldersAreUpgraded` shows the first. Two holders say just what two liars could.

**Test.** `TestAWordIsFlaggedWhileOldPostsGainItAsALateTerm` takes the place of an expected failure.
