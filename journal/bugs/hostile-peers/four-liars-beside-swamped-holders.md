# Four liars hid posts while the other three holders were swamped

Found by a test that was written to check [ranks among readers](../../decisions/swamped-sets.md). The fault was older than those.

**How it showed.** Four of a word's holders sent empty pages, while 90 different queries a second came for it. Of 450 answers, 200 were empty and had no flag.

**Cause.** The honest three sent references, and were then too busy to send the records. A reader took a holder that will not send what it refers to for a liar, unless the whole network was strained. One swamped set strains no network.

**Fix.** The answer is flagged if three have refused their records (`merge.go`). A reader that has four pages also insists on a holder that has refused it references, and waits for that. That and the ranks, without the flag, left about 90 wrong answers.

**Cost.** Three liars can now flag a word's answers, by referring to a post that does not exist and saying that they are busy.

**Left.** If only one or two honest holders are awake, and have no upload even for a reader that insists, the four are still believed. Counting fewer refusals would let one or two liars flag any word. `TestKnownBugFourLiarsHideAPostBesideTwoBusyHolders` shows it.

**Tests.** `TestFourLiarsHideNothingFromTheReadersThatASwampedSetRefuses`, and the transcript `refusals.txt`.
