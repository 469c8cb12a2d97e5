# A range was taken for lost, and its gate's ration outlasted the audit

**Found by** the lab's fault schedule 710, which ended with "write did not resume". It had passed at e1afeaa.

**How it showed.** One of the audit's 20 posts, sent 36 s after the last fault, was still pending 17 s later. Its author's gate lay in a range that was still `partial`,
a minute after its replicas had returned. Such a set grants no slot in the period in which it resumed (docs/cuts.md, "The rate"). Nothing was lost.

**Cause.** Five neighbours were killed together, and evicted one by one. The two replicas that were left named each set on the way, although they had no lease and could use none.
Two members of one such set had never held the range, and never named it. With two others restarted, it had too few witnesses, so the range re-formed in doubt when all were back.
No roll call could end that: two peers had died for good elsewhere, and the restarted count as a third.

**Fix.** A stretch whose renewals fail for want of a quorum only proposes its next set, as restarted and split peers already did. The model lets any change be a proposal, so no rule is new.

**Cost.** After three replicas are lost, the next set is taken up once the near view has been calm for 4 s. That mostly falls within the wait before re-forming.

**Wrong guesses.** That three replicas of the word "still0" refused the post, as the receipt suggested: its writes had only just begun.
That the ration was at fault, since it starts anew whenever a set in doubt regains its lease. It is right to, because another set may have granted slots meanwhile.

**The seed is a poor test.** Whether the audit meets the ration turns on seconds. A build with one more line in its log passed the seed, while the same range still fell into doubt. That log gave the cause.

**Test.** `TestSetsThatAViewPassesThroughLeaveNoDoubt`. Of eight words that were tried, its two were left flagged without the fix.
