# An idle relay asked its parents for a long page in a strained network

Fixed. It cost six refused requests, and no answer was wrong.

- **Found by** a model-run repetition of every test: `TestInAStrainedNetworkOneReaderWakesNoTreeOfLongPages` failed in about one run in seven.
- **Cause.** A reader whose relays have all refused asks its contact, as a last resort. In three failures of 20 runs that was a holder of the home, behind it and so in no tree. It served no usual page and had met too little strain, so it had no reason to refuse.
- **Wrong guess:** that it was a relay of the tree which had been idle. Every one of those refused.
- **Fix.** A reader does not ask its contact for a long page. That could only fetch it from the relays that have just refused.
- **Rejected on paper.** An idle relay that is short of upload could refuse every long page. But a crowd that wants only long pages begins with idle relays too.
- **Cost.** A long page has one peer fewer to turn to.
- **Tests.** The last transcript in `testdata/reads/relays.txt`. The first test's assertion that no relay asks another had been made an expected failure, and is an ordinary one again.

## A relay that a contact names

That fix left the test failing on about one seed in fifteen. Contacts sometimes name a relay that no usual reader has asked lately.

- **Cause.** A relay yielded only if it fed the usual page, and had seen strain in the answers to its own calls. An idle one feeds nothing and makes few calls, so one reader had it start a feed, however short its own upload.
- **Fix.** A relay that is short itself starts a feed of long pages only when a second peer asks within two ticks. A crowd that wants only long pages still wakes its tree.
- **Rejected on paper.** Using that test of shortage for the ration of new topics too. The relay would hold the request, the reader would ask again for its late letter, and two requests count as demand.
- **Cost.** The first reader of a long page is refused by each relay that is short, and asks the next.
- **Test.** `TestInAStrainedNetworkAnIdleRelayPassesOnNoLongPage` asks every member, and was an expected failure. The first test cannot show the fix: it had also passed 18 seeds of 18 just before.
