# Four holders and a relay misled a crowd about posts in a child

**Found by** reading, when [pages of four votes](../../decisions/four-votes.md) were first checked. No test had shown it.

**How it showed.** A word's only post lay in a child. Four hostile holders voted for nothing, and relays sent just their votes. Of a crowd's 500 answers, 480 were whole and empty. As many showed a post that was deleted there.

**Cause.** The reader of four votes asks the other holders for their pages of the home. Those list nothing of a range that is handed over, so an honest holder seconded the lie.

**Fix.** A holder whose page shows a hand-over among the dates of the relay's page is asked for its vote too. That is the result of its own search through the children, which it keeps for the roots anyway.
The vote then seconds or refutes as a page does. Such a holder has just answered, so it is never taken for a sleeper: without its vote the answer is flagged.

**Wrong at first.** All 500 answers were then right or flagged, but 480 were flagged. The three holders' pages made a quorum in doubt, which ended the read before their votes came. A read now waits for its check before it settles for that.

**Weighed.** To let any hand-over refute four votes needs no request. But votes are slowest, and so fewest, just where a term has many silent lanes, and the whole crowd would then read those.

**Cost.** One more round trip, and up to three replies of about 1 kB, for each reader of four votes on a term with children. A holder that cannot read the children flags the page, where it used to second it. No large run was made.

**Left.** Five holders and a relay win as before. To have a sample of readers check five votes was weighed: the others would stay misled, since a hostile relay ignores what the sample finds. It was not built.

**Test.** `TestFourHoldersAndARelayMisleadNoCrowdAboutAChild`.
