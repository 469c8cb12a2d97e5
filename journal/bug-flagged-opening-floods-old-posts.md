# A stream that opens during a short stall gives hundreds of old posts as news

Open. Found by an independent, model-run test of the fixes to live streams.

**How it showed.** `storm` had 700 old posts, and `rain` one that was older. `storm OR rain` opened while the replicas of `storm` stalled for 3 s.
It gave 533 posts where 21 were owed, said `skipped`, and no longer looked after the post of `rain`.

**Cause.** [An earlier fix](bug-flagged-opening-forgets-deletes.md) lowers the horizon to the oldest post that was given. The catch-up takes all above that for news, up to its five pages.

**Not fixed, and not tried.** Lowering only `horizon`, and not `settled`, would leave the sweep to give the same posts. Undoing the earlier fix would lose deletes in silence, which is worse.
The posts below the horizon need a look of their own that takes only deletes.

**Test.** `TestAFlaggedOpeningGivesNoOldPostsAsNews`, expected to fail.
