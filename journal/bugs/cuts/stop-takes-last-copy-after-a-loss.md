# A returner stopped with the last copy of a range

**Found by** a tester, twice, by reading what a stopping peer waits for.

**How it showed.** Among 20 members, the seven holders of a word with 1,500 posts died. One was recovered, started, and sent SIGTERM as soon as it said `storing`, with no problem in its status.

- After `accept-loss` it exited with 0 within 3 s. Of the posts, 138, 69 and 0 were left.
- If newcomers had taken its place meanwhile, it exited with 0 in the middle of the copy, with or without `accept-loss`. 581 and 46 were left.

**Causes.** A replica that had stopped waiting was not flagged, and so counted as a whole copy, both in its reports and in its answer to a visit.
And a peer's duties were those of the ranges that it held at that moment. Beyond the seven holders it had none, though a roll call was copying from it. A former member that ran as a client had none at all.

**Fix.** Only a copy whose `wire.Completeness` is whole stands in for another. Any other replica must have compared the range.

The duties now follow from the store. After a start or a break, and again at a stop, an *audit* (`replica/sets_audit.go`) goes through all that the peer stores.
A span is confirmed once a quorum of its replicas are whole or hold every entry. Until then `status` says `short_of_copies`, and a stop waits. A client cannot be copied from, so it exits with 1.

Three details keep that cheap and finite:

- A whole replica answers such a check without comparing, and so does one that is copying from the caller anyway. A second fetch would halve a thin link's speed.
- A comparison that finds something lacking is not kept for its usual minute, since a roll call may copy that at any moment.
- A replica under a loss may lack records that it will never copy: the mark does not miss this peer, or they have moved to a child. After two minutes the peer restores those, which also sees that the moved ones are saved.

**Rejected.**

- *A duty wherever a roll call has lately asked.* It ends with a restart, misses the seconds before the first call, and misses a mark that names nobody.
- *Confirming a span once, when it leaves the window.* The range may lose its holders afterwards, and the spare copy is then the last.
- *Keeping spare copies while a loss stands.* A mark can stand for good. A quorum that holds every entry and waits for nobody is enough to drop them.

**Cost.** A stop takes one more lookup and round for the copies outside the window, sixteen sets at a time. Under a loss it takes a comparison with each replica.
A peer with a spare copy of a range that has no quorum waits for that range, as its holders do. After a restart, `short_of_copies` can show for a second.

**Tests.** `TestAReturnerDoesNotStopWithTheLastCopyOfAnAcceptedLoss`, `TestAReturnerThatIsNoHolderDoesNotStopWithTheLastCopy` and `TestAClientFailsItsStopUntilItHasRestoredItsLastCopies`. `model/returners.pml` finds both faults.
