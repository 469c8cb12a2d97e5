# What a retired majority had saved vanished without a flag

**Found by** an independent, model-run test of replica sets.

**How it showed.** Three of seven peers slept while the other four saved posts and deletes. The four died, and the three woke and retired them. In three of seven ranges every answer was then whole, lacked the post and showed the deleted one.

**Cause.** A retired member lost its date of leaving, and a roll call counted it only in a set that the caller owed. The four had formed sets of which the sleepers never heard.
With five sleepers of eleven there was a second way. They were most of a range's voters, so they closed its set with no doubt at all, and nobody was left to tell them that they had been evicted.

**Why the models missed it.** `standing.pml` has retirements and no posts, and `merge.pml` had posts and no retirements. It now has both, and fails without either rule below.

**Fix.** A retired member keeps the time until which it may have stored. Answers to a roll call name it, and it is unheard like any other. A peer that retires members while it is cut off has a break.

The retired are still passed over where the caller's history lists every set that a majority can have formed: it is not re-formed, and its only break is a split through which it, or a fellow, kept a majority. Histories carry that as `OnlySplit`.

**Not taken.** Counting the retired after every break is simpler, but retiring four of nine would then end no flag. Going by the caller's own standing, and not the history's, is wrong for a distant member that has only just become a replica.

**Cost.** After half or more are lost and retired, every range is `partial` for a day, not only those that lost three replicas. So is a range that lost five voters, or whose holders all restarted or slept during a split. Copies count with the retired, so two retired and one moved folder can do the same. Posts and deletes resume as before, but a change of a profile waits for its author's flag.

**What is left.** Liars or snapshots can give both sides of a cut a majority. If one side then dies and is retired, the other's flags end at once.

**Test.** `TestWhatARetiredMajoritySavedIsFlaggedAsMissing`, `TestWhatOriginalsSavedWithTwoRetiredMembersIsFlaggedAsMissing` and `TestTheRetiredAreUnheardWhereTheyCanHaveSavedUnseen`. `TestSurvivorsRecoverWithinAMinuteOfARetirement` had demanded whole answers after such a loss, and now demands the flag.
