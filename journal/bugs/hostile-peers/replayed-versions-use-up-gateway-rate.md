# A stranger's replays made a gateway refuse their author's posts

**Found by** a tester, by reading `Account.submit`.

**How it showed.** A stranger sent ten of a member's old profiles again. The member's first post of that period got a 429, in every period.

**Cause.** Each replay began a write, which the device counted against the author's rate. The write then went on with the newest version, needed no slot, and uncounted the wrong record. The gateway also counted pending writes by their key, so replays filled the share of the author's address.

**Fix.** The repeat of a profile or an edit that has been saved here begins no write, unless the network has lost the profile. Any other write that is saved without a claim is uncounted as it ends. A pending write counts against the caller who sent it.

**Cost.** The repeat of a saved profile is answered `pending` while a later change of that key is. A replay of a post that the gateway has never seen counts while it is under way, and for its period if a purge holds it.

**Tests.** `TestReplayedVersionsLeaveTheirAuthorTheRate`, `TestAStrangersPendingReplaysCountAgainstTheStranger`.
`TestKnownBugAReplayAtAnotherGatewayUsesItsAuthorsRateThere` is expected to fail.
