# An idle relay asked its parents for a long page in a strained network

Fixed. It cost six refused requests, and no answer was wrong.

- **Found by** a model-run repetition of every test: `TestInAStrainedNetworkOneReaderWakesNoTreeOfLongPages` failed in about one run in seven.
- **Cause.** A reader whose relays have all refused asks its contact, as a last resort. In three failures of 20 runs that was a holder of the home, behind it and so in no tree. It served no usual page and had met too little strain, so it had no reason to refuse.
- **Wrong guess:** that it was a relay of the tree which had been idle. Every one of those refused.
- **Fix.** A reader does not ask its contact for a long page. That could only fetch it from the relays that have just refused.
- **Rejected on paper.** An idle relay that is short of upload could refuse every long page. But a crowd that wants only long pages begins with idle relays too.
- **Cost.** A long page has one peer fewer to turn to. A relay that a contact names, and that no usual reader has asked lately, still asks its parents.
- **Tests.** The last transcript in `testdata/reads/relays.txt`. The first test's assertion that no relay asks another had been made an expected failure, and is an ordinary one again.
