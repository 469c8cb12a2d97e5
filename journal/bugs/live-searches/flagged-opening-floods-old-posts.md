# A stream that opens during a short stall gives hundreds of old posts as news

Found by an independent, model-run test of the fixes to live streams.

**How it showed.** `storm` had 700 old posts, and `rain` one that was older. `storm OR rain` opened while the replicas of `storm` stalled for 3 s.
It gave 533 posts where 21 were owed, said `skipped`, and no longer looked after the post of `rain`.

**Cause.** [An earlier fix](flagged-opening-forgets-deletes.md) lowers the horizon to the oldest post that was given. The catch-up takes all above that for news, up to its five pages.

**Fix.** The horizon stays at the first sure page. What was given below it, the strays, gets a look of its own every 3 s, which takes only deletes and jumps from one stray to the next.
Lowering only `horizon`, and not `settled`, would have left the sweep to give the same posts.

**Cost.** One more read in 3 s for such a stream. A query with relays does not look at its strays.

**Tests.** `TestAFlaggedOpeningGivesNoOldPostsAsNews`. `TestAStreamLooksAfterWhatAFlaggedOpeningGave` used to demand the old posts too. It now demands the newest 20, and the same delete.
