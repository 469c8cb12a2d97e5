# `unfollow @name` said `saved`, and the person stayed followed

**Found by** a tester, by trying a public report.

**How it showed.** @zoe was followed and became @zoe_k, and a stranger took @zoe. `unfollow @zoe` printed "saved: not following" for the stranger's key. While two bore the name, it was refused as ambiguous.

**Cause.** A name was looked up among all people, whatever the command.

**Fix.** For `unfollow`, `unmute` and `mute-list unfollow`, a name stands only for a bearer who is on the list in question. If there is none, the command fails, says that nothing has changed, and gives the bearers' keys.

**Cost.** One read of the list. To unmute somebody who is not hidden on this peer, as to take another device's mute off the public list, takes their key or a post's id.

**Test.** `TestAUsernameTakesOffAListOnlySomebodyWhoIsOnIt`.
