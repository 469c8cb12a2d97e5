# The lab's machine 0 could leave before the others heard that it was done

- **Found by** a model-run repetition of every test: `TestMachinesCheckTheirOwnAnswersAndReportAsOne` failed on one busy thread.
- **How it showed.** Machine 0 printed the whole report. Machine 1 waited a minute and ended with "machine 0 is lost".
- **Cause.** Machine 0 offered the word that it had merged the summaries, and then closed its server, which waits only for requests under way. A machine that had handed in its summary but had yet to ask found nobody there. Peers are not affected.
- **Fix.** `Exchange.OfferLast` waits until every machine that is not lost has taken the offer. If one dies at just that point, the report comes a minute later.
- **Tests.** `TestTheLastOfferReachesAMachineThatAsksLate`, which fails without the wait, and `TestTheLastOfferOutwaitsADeadMachine`.
