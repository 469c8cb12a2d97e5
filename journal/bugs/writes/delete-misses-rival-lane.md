# A saved delete left its post in a rival lane

**Found by** a model-run review of eased tests. `TestADeleteReachesLanesThatNoContactNames` had begun to fail when folding came, and folding had been switched off in it. Reading the same code showed a second way.

**How it showed.** All five replicas of a lane still held a deleted post 17 minutes later. No search showed it, since readers also met the tombstone.

**Cause.** A tombstone follows the lanes that contacts name, and asks the home for the others unless it has replaced its post. A closed lane sent it to the home, where it replaced the folded copy, and that ended the search.
It also followed only four hand-overs of one range, those with most lanes. A term that flares again and again has up to seven.

**Fix.** What a home has replaced does not count. A tombstone follows every hand-over that a quorum shows, and the limit of four is left for contacts' hints.

**Cost.** Some more rounds for a delete in a folded range, while contacts still name its lanes.

**Test.** That test with folding on, and `TestADeleteReachesTheLastOfManyRivalLanes`.
