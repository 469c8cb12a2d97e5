# A gap ended as found, though an earlier loss's three never returned

**Found by** a tester, by reading how a loss is found. `model/returners.pml` had just shown the same.

**How it showed.** Among 24 members, three replicas died for good with a saved post. 80 s later the range's seven holders were switched off, and their stand-ins gave up on them.
The seven returned one by one. After the fifth or sixth, answers were whole, named no gap and lacked the post, in 2 runs of 2.

**Cause.** Stand-ins have no past, so their mark missed only the seven. A returner still owed the first three, but dropped that debt as soon as it had taken the mark. And finding looked only for an earlier *mark* that a returner brings.

**Fix.** A mark says whether its makers had *traced* the range's past. One that has not heeds each missing member's first report, and from then on also misses whomever that member was waiting for.
If the member brings a break from before the loss, no return ends the mark. A returner keeps its debts until no holder's untraced mark misses it any more. Stored marks count as untraced.

**What failed.**

- *Turning the doubt into an earlier mark, and comparing dates.* Marks within 100 s of each other count as one, and these losses were 80 s apart. After a restart a doubt's date can also be an hour early, so nearly every returner would have undone an acceptance.
- *Heeding debts under every mark.* A returner comes to owe its own last set. Where the survivors of that set have since been replaced, one return would no longer have ended a plain loss of three.
- *Reading the debts when the copy ends.* A returner that is pushed out forgets them after 15 s.

**Cost.** One flag in a mark. A returner to stand-ins stays flagged until all have copied it.
One that is back beyond the 24th place after the range drops its history at once, and brings no debt. That case is still open, by reading.

**Tests.** `TestALossThatIsFoundLeavesAnEarlierDoubt` and `TestTheEndOfALaterLossLeavesAnEarlierDoubt`. With the first three at ranks 3 to 5, some stand-in had heard of them, and the fault did not show.
