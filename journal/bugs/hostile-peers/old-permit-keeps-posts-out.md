# A gateway that was once used could keep a key's posts out for ever

**Found by** a model's reading of the project's own documents.

**How it showed.** A month after its last use, a peer took all eight of an app's slots, and the app's post through another peer was refused.

**Cause.** A permit had no date.

**Fix.** The delegate's key is drawn until its first ten bits give the week. A gate grants a permit of any but the three nearest weeks only the lower half of the slots, with the ruling that it already had for rations.
An app signs a new permit with its first write of each week, and the JavaScript module signs none for another week. Permits of earlier releases name a week at random, so all but 3 in 1,024 have lapsed at any time.

| Option | Why not |
|---|---|
| A field for the date | Earlier releases take such a claim for malformed. And the permits that are out would stay whole. |
| Refuse a lapsed permit | A write that has been pending for weeks would never be saved, nor any app's write through a peer of an earlier release. A gate cannot tell those from a hostile gateway's claims. |

**Cost.** About 2,000 draws of a key for each app and week, computed at 55 ms. An app on a peer of an earlier release gets half of the rate at upgraded gates, and its other posts wait.
The new module does not give a new key's permit to a gateway of an earlier release.

**A bug in the fix,** which an independent test found: after a restart, a waiting write marked each slot that it was refused as taken, so a new permit found none in that period. They are now given back.

**What is left.** That half, which is all at a rate of 1. A week comes round again after nineteen years.

**Tests.** `TestALapsedPermitKeepsNoPostOutAndStrandsNone`, `TestAnAppThatWritesAgainRenewsItsPermitAndKeepsItsIDs`, `TestWritesThatWaitUnderALapsedPermitLeaveTheOtherSlotsFree`. Expected to fail: `TestKnownBugAPermitNeverEnds`.
