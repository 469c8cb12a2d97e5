# Two peers on one machine confirmed its wrong clock to each other

Fixed. **Found by** an independent, model-run test of recorded runs with shifted clocks.

**How it showed.** Two of nine peers ran on a machine whose clock was an hour slow, and used the network's time. The machine lost its link for 40 s, or booted without one.
Both then took their own time for the network's. `leave` deleted nothing and erased the secret.
Likewise three fast clocks of ten set the time on their side of an even split. The posts saved there were dated an hour ahead, and held up copying after the heal.

**Cause.** In the cut each heard only the other, so the samples of the seven aged out, and the own clock won the tie. After a restart the twin was the only sample, and agreed.

**Fix.** A sample ages only on the word of a member whose standing is no lower than its own was. A member that is cut off confirms nothing.
Samples age after 25 s and not 15, since a standing can outlast a cut by 18 s and a round.

**Wrong guess.** That the first rule was enough. The test then still failed 11 s into the cut, while the twin had its standing.

**Failed attempt.** Ignoring members of a lower standing outright. Two hostile members that claim to be whole would then have set the time in any split. Now such a claim only lets samples age as they did before.

**A second test of the fix** found two more ways, for a client on that machine. With no fault at all, it aged out the members that it had merely not asked, since its lookups prefer the quickest.
And one that started in a cut's first seconds took the word of the twins, who still had their standing. So a sample now ages only from the moment when its peer is evicted or found silent,
and confirmation takes as many as could be a side, or the median of most. A plain count of samples failed: just after a heal, two twins and two others made four.

**A third test** found that this left the posts of a client pending for good, if its round trip was over 1 s: such replies gave no sample, but for the first. The limit now follows the link, up to 3 s. `TestAClientOnASlowLinkConfirmsTheTime`.

**What is left.** A peer that starts during a split goes by the clocks of its side.

**Not built.** Doubting the time after a jump that no suspend explains. A virtual machine that resumes with its wall clock behind shows no jump at all, so a purge cannot rest on the clock in any case.

**Cost.** A peer that starts while no member has a standing holds its posts back until it hears one that has. It asks every 8 s at most. Without that, the tests whose peers all start together left their first posts pending.
In a network of over five, a start takes one more round trip, and longer if most of those that it asks are asleep.

**Tests.** `TestPeersThatShareAWrongClockDoNotConfirmItInACut`, `TestASideOfASplitKeepsTheNetworksTime`, `TestMembersThatAreNotAskedKeepTheirSayOnTheTime`,
`TestTwoOfNineConfirmNoTimeToAClientThatStartsInACut`, `TestVisitorsThatHaveLeftSetNobodysTime` and `TestAnIdleClientEndsItsDoubtOfTheTime`.
