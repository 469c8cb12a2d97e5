# Edits passed a gateway's bound on a caller's pending writes

**Found by** a tester, by reading `HasTaken`.

**How it showed.** One caller edited a post to 500 new characters every 1.2 s. None was refused, and another's short posts took up to a minute.

**Cause.** A repeat is never refused. Any post whose id had a receipt passed for one, and an edit has its post's id.

**Fix.** It is a repeat only if the receipt is for that version or a later one. A true repeat of a saved edit or profile began a whole write again, and so passed the bound too. It is now answered from the receipt.
On processes, 80 of 84 edits were then refused, and the other's posts took at most a second.

**Cost.** Such a repeat no longer writes the edit again. It brings forward the next look for the post, as a post's repeat does.

**Tests.** `TestEveryKindOfWriteCountsAsTheShardsThatItMustReach`, `TestReplayedVersionsLeaveTheirAuthorTheRate`.
