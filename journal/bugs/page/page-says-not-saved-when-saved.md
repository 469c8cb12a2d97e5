# A lost reply made the page say "Not saved" of a public profile

Found by an independent, model-run test of imports and the page.

**How it showed.** The reply to Save was lost. The page said "Not saved", and other peers found the profile.

**Cause.** Every error counted as a refusal, also for deletes, purges, cancels and mutes.

**Fix.** One function says "not" only for the codes that are refusals, and otherwise "Not confirmed". A refusal after such a try says that the earlier one may have gone through.

**The same mistake elsewhere.** Typing the old text back after a lost reply sent no change, and was shown as saved. A pending edit was called cancelled on a partial answer, and saved whenever a later one was.

**Test.** `TestALostReplyIsNoRefusal`.
