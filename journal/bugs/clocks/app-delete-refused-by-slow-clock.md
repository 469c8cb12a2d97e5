# A slow clock refused an app's delete for good

**Found by** `TestPurgesAndListsOfMutesStayTrueOnThreeDevicesAndByAKeyOfOnesOwn`, with the seeds 52, 123, 134 and 187.

**How it showed.** An app deleted a post through a peer that was offline, with a slow clock. It got a 400, "dated in the future", which no caller repeats.

**Cause.** The peer judged the date by a clock that the network had not confirmed.

**Fix.** Until it has heard the network's time, it answers such a write with a 503.

**Test.** That one, and `TestAnAppsDeleteIsNotCalledInvalidByAnUnconfirmedClock`.
