# A peer that one contact called a replica filled whole answers

**Found by** an independent test, on 12 processes.

**How it showed.** A member that held nothing of a word named itself as its fifth replica, and answered reads with posts that it had just signed. 40 of 320 whole answers had only those, and not the saved post.

**Cause.** A reader asks whomever any route names. Such a page never counted towards a quorum, but its records had become results as they were verified.

**Fix.** Verifying a page and taking its records are two steps. A record is a result once a peer lists it whom enough contacts or replicas call a holder. The same script now fills 0 of 320.
A read that fails still takes any peer's due posts, since its answer is flagged. It leaves the new ones, of which a page's worth would lift the flag.

The same member also filled 12 of 320 as a relay, after starting a rumour. A relay that the reader had drawn on a rumour was spared the rule that two contacts must advise relays. That exception is gone, and it now fills none.

**Cost.** A search that follows a rumour waits for its second route, where the first would do. That was not measured.

**Test.** `TestAPeerThatOneContactCallsAReplicaPutsNoPostInAWholeAnswer`, and the reads with a rumour in `testdata/reads/relays.txt`.
