# A gap ended as found, though the returners' posts were never copied

**Found by** a tester, by reading when a comparison may skip a range.

**How it showed.** Three replicas died with a saved post, and the loss was accepted. A rush then gave the word lanes for that epoch, and newcomers pushed the three out of the holders.
Within 10 s of their return the gap was gone, and whole answers lacked the post, in 3 runs of 3.

**Cause.** A replica passes by a partner's records in a range that it has handed over, if it has had every saved one. It took "not partial" for that, and a range that has stopped waiting is not partial.
So it dropped what the returners sent, saw nothing left to copy, and called the loss found.

**Fix.** A role no longer has a flag beside a gap. It has one `wire.Completeness`, whose zero is unknown, and whose readers must say what they need: whole, whole from a time on, whole or accepted, or merely not waiting.
A comparison passes by only what the copy is whole for. The same reading was wrong at the gate, which granted a period's slots again if a loss was accepted within that period. It now needs to be whole from the period's start.

**Rejected.** Passing nothing by under a loss. A mark can stand for good, and old copies of a hot word would then go round its holders for good too. So posts after the mark's date are still passed by.
Fetching only from the members that the loss misses is too little: a holder that learns of the finding from three fellows must also copy those.

**Cost.** Under a loss, a peer that returns with an old copy has its handed-over records from before the date fetched and drained again.

**Tests.** `TestALostPostIsFoundInARangeThatWasHandedOver` and `TestNoLossPassesForAWholeCopy`. A first form of that test passed without the fix. Its author was one of the three, and the post then came through that peer's log, which is never passed by.
