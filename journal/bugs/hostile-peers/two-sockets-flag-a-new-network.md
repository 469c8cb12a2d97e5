# A stranger with two sockets flagged a new network

Fixed for one subnet on a public network. Open on a private one, and for two subnets.

**Found by** a review of [the mark of a second network](../../decisions/second-network.md#a-mark-of-loss), which names it as a cost.

**How it showed.** Two peers of another network pinged a true founder in its first ten minutes. Every answer was then flagged for a loss that never was.

**Cause.** Any two addresses counted as two old members, even two ports of one host.

**Fix.** A network that is founded at a public address has one member in a subnet. So one that has saved a post has two more members in two subnets, and two public callers now count only if their /24 or /48 differs.
Callers at private addresses count as before, since the first network may have been founded on a LAN or VPN.

**A first attempt gave a wrong answer.** It changed only the count. But the founder asks one caller in 5 s for its greeting, and passed over only the address that had last answered.
Four peers of one subnet that kept calling then took every turn, no longer made a mark themselves, and the old members were not asked: a true second network answered whole without the first one's post.
Now the whole subnet is passed over.

**Why no more can be asked.** The founder has lost all that it could check a proof with, and anyone can found a network and sign a record that lists the founder's address.
So a stranger can send just what the smallest true network sends. On a private network that is two ports of one host, since a founder and two peers on another machine save posts. On a public one it is two subnets.
Demanding a second host, or a third subnet, would leave those with no flag, and a false flag is the lesser harm: `murmur accept-loss` ends it.

**Cost.** None was measured. A private network that ran over the internet, with all other members in one subnet, is not noticed if its founder comes back with a command that founds a public one.

**Tests.** `TestAStrangerInOneSubnetDoesNotFlagANewPublicNetwork`, and `TestAPublicFoundersSecondNetworkIsFlaggedBesideASubnetThatKeepsCalling`, which fails the first attempt. Both are in virtual time only.
Expected to fail: `TestKnownBugAStrangerWithTwoSocketsFlagsANewNetwork`.
