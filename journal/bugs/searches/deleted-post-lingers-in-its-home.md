# A flagged answer showed a post whose tombstone had gone to a lane

**Found by** a tester, in one run of processes on a starved machine.

**How it showed.** 21 flagged answers for a very common word showed a post about 70 s after its delete was saved, with no cut. All five replicas had acknowledged the post, and it was deleted 3 s later, as the load began.

**Cause.** That run was not traced. But its story repeats in a test, in three ways. The word gets lanes, so the tombstone goes to a lane, and the home keeps the post until its drain gets the upload.
A flagged answer was meant to leave out the posts of a range whose child it had not read. It did so only if it had followed the hand-over.

1. The home gave no quorum. Its pages were used for the flagged answer, but their hand-overs were not.
2. Another term's scan got no further, and took over this one's posts without its doubts.
3. The home's pages were in doubt, and three of four lacked the hand-over, as two replicas and the standbys may. Four that lacked it would have made the reader look into the child, but three counted as a denial.

**Fix.** A read with no quorum withholds the due posts that it was sent, if any holder or contact has named a child for their dates. A scan passes on only the results that it would show itself. Three denials are worth no more than four.

**Weighed.** To withhold in the third case too is simpler. But one liar could then empty a word's answers for as long as a split lasts, by claiming one wide hand-over.

**Cost.** One liar can empty an answer that has no quorum, as it already could with marks. A flagged read beside an inventor takes a look into a child.

**Left.** If no holder or contact that answers knows of the child, the post shows, as it does beyond a cut. No test has lanes that only a contact names.

**Test.** `TestAFlaggedAnswerShowsNoDeletedPostThatLingersInItsHome`. Four of its five cases fail without the fix.
A tester showed the first way on processes, in 2 tries of 9. With the fix it showed in none of 5, which alone would prove little.
