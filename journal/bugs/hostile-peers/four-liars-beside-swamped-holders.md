# Four liars hid posts while the other three holders were swamped

Found by a test that was written to check [ranks among readers](../../decisions/swamped-sets.md). The fault was older than those.

**How it showed.** Four of a word's holders sent empty pages, while 90 different queries a second came for it. Of 450 answers, 200 were empty and had no flag.

**Cause.** The honest three sent references, and were then too busy to send the records. A reader took a holder that will not send what it refers to for a liar, unless the whole network was strained. One swamped set strains no network.

**Fix.** The answer is flagged if three have refused their records (`merge.go`). A reader that has four pages also insists on a holder that has refused it references, and waits for that. That and the ranks, without the flag, left about 90 wrong answers.

**Cost.** Three liars can now flag a word's answers, by referring to a post that does not exist and saying that they are busy.

**Second fix, for two busy holders.** Counting any two refusals would let two liars flag any word. So they count only if at most four other pages came, and the reader first asks the standbys.
Two liars then need a sleeper too, and with a crash they could already keep a word flagged. `TestFourLiarsHideNoPostBesideTwoBusyHolders` was an expected failure, and `TestLiarsThatAreTooBusyForAnInventedPostFlagNoWord` holds the price.

**Left.** One busy holder beside four liars and two sleepers (`TestKnownBugFourLiarsHideAPostBesideOneBusyHolder`). A reader gets the same replies from one liar beside four honest holders and two sleepers, so it must flag both or neither.
With 5% of members hostile and a fifth asleep, to flag both would let liars flag about 6% of all words (computed). To have the busy holder send one post as proof is no cure, since a liar can show one that it has kept from its fellows.

**Tests.** `TestFourLiarsHideNothingFromTheReadersThatASwampedSetRefuses`, and the transcript `refusals.txt`.

**Flagging both was run.** With one busy holder enough in `isContested`, the expected failure was gone, and `TestLiarsThatAreTooBusyForAnInventedPostFlagNoWord` failed, as reasoned above.
It was not kept, because it closes little: the same four liars hide the post if that holder is late like the other two.
