# A post that came by Live stayed after its delete

Found by an independent, model-run test of imports and the page.

**How it showed.** A post arrived, the member looked elsewhere for a moment, and its author deleted it. After Back it stayed for good.

**Cause.** A search keeps a post that arrived under 10 s before, since the answer need not hold it. Nothing looked again, and the new stream had never given that post.

**Fix.** A list that keeps a post for that reason is read again 10 s later, with Live on or off.

**Test.** `TestAFreshPostThatIsDeletedWhileTheTabIsHiddenLeaves`.
