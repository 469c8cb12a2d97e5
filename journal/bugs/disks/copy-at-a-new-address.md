# A copy at a new address counted in full before its original knew of it

**Found by** an independent, model-run test of restores, as a lead, and then shown in virtual time.

**How it showed.** A backup of one of five peers started at another address, beside its original. A cut parted them within its first 0.5 s. Both sides saved posts, and each gave whole answers without the other's.
A snapshot that started beyond a cut did the same at any time. With real processes, whole answers lacked all 9 posts that a snapshot's side had saved. With the fix that side is cut off.

**Cause.** [A copy's doubt](copy-on-each-side.md) ended with its first whole census. From then on safety rested on the original, which learns of the copy from a record with the new address.
But that is signed only after a test of reachability. A snapshot had no doubt to begin with.

**Wrong guess.** That the mark of a copy is lost with the change of address. With two of five down, a real peer that was restored at a new port was cut off as it should be.

**Fix.** The address is the sign: two processes cannot share one, [unless a cut parts them](snapshot-at-the-same-address.md). Each of three steps was added after a search over sizes, moments, NAT and kinds of network had failed without it.

| Step | Without it |
|---|---|
| A peer that takes a new address votes as a copy for 18 s and until it is whole. Its standing lapses, so it signs only after a census by that rule. | The two cases above. |
| A member that forwards calls to a new address counts that vote as a copy's, until the address is signed or it has been whole with the vote. | A snapshot behind a NAT never takes an address. It made four of seven whole for some seconds, and they hid the posts of the other three. |
| A restarted peer that two others see elsewhere acknowledges nothing until a knock has reached it. | A copy behind a NAT caught up, and was itself one of the three that saved its post as a cut began. |

All three only take levels away, so the model is unchanged.

An original that starts beyond a cut after a move was thought to be left too. It is not: its copy was whole with its record signed, so some member of any side of three has that record.

**Rejected.** Doubting every forwarded vote: three peers that move to new subnets must be whole with two while one has left its place.
Doubting a peer that is seen at another address than its own: a host with several is so for good.

**The first version left small networks cut off with every peer running.** Two of three had returned at new addresses. One was whole with the peer that stayed, so it never showed that peer where it was.
The other then lacked 72%, and could not sign. A restarted peer that is seen elsewhere now shows itself, whole or not. That also mends two of three without a seed, which had been stuck before.
And a mover leaves its place only once its voters are whole, since they may need its vote to end a doubt.
Of 102 stories of three to five peers with movers, 93 now end whole and saving, and 84 did before. Five ended worse, each with one peer away and all others moved.
`TestKnownBugThreeOfFourAtNewAddressesWaitForTheFourth` shows the worst: a mover resigns before a second peer has told it its address, and the other two look like copies.

**An independent, model-run test of this fix found two more,** with real processes.
- The first version spared a peer that had been seen at its old address in this run. A host that advertises a second address never is, so it was cut off with two of five down when that address went. I let a knock count as being seen (c877d51).
  The next test then gave that address to a snapshot beyond a cut, as in a failover, and whole answers lacked the other side's posts. So they did with one address, on every build. The original cannot tell an address that went from one that went to its copy.
  So no change of address is spared now (`TestASnapshotThatTakesOverItsOriginalsAddressMakesNoSecondSide`). The two tests that demanded the exception are one expected failure, `TestKnownBugARunningPeerChangesItsAddressWhileTwoOfFiveAreDown`.
- A snapshot behind a NAT that gives each partner another port had no two witnesses that agreed, so it never doubted itself. The others were whole with its forwarded vote, and a cut then had two lasting sides.
  Any two that see it elsewhere now do (`TestARestartedPeerThatTwoSeeAtDifferentAddressesIsAstray`).

**Cost.** A change of address now costs what a restore does. With two of five down, the three are cut off until one returns, or for a day. So is a network that returns at new addresses with over 28% missing.
A host that is always seen at another address serves one test of reachability later after a restart.

**On a public network the third step ended too soon:** at the knock, and not when the copy had left its original's place. That was read from the code, and a first search of 40 moments did not show it.
With every neighbour answering, the copy leaves after 4.3 s, just before it has a lease. One silent neighbour delays that. Among five peers, the copy then saved a post that whole answers lacked, in 8 of 8 runs.
So a peer now acknowledges nothing until it is listed where it is. In 96 stories of five to seven peers no copy acknowledged anything at the old place afterwards.
Taking only the writes away was rejected: the copy would still give its two fellows leases, and so whole answers, for longer than a post takes to become due.

**Tests.** `TestACutJustAfterACopysStartMakesNoSecondSide`, `TestASnapshotThatStartsBeyondACutMakesNoSecondSide`, `TestCallsThatAreForwardedToASnapshotMakeNoSideWhole`,
`TestACopyThatCannotBeReachedSavesNoPostAsACutBegins`, `TestACopyThatWaitsToLeaveItsPlaceSavesNoPostAsACutBegins` and `TestAnOriginalThatStartsBeyondACutMakesNoSecondSide`.
For the first version, `TestTwoOfThreeReturnAtNewAddresses` and `TestAPeerKeepsItsPlaceWhileAVoterIsNotWhole`.
