# What two members and a newcomer had saved was not found after a long cut

**Found by** reading the rule for [a long cut's small side](long-cut-loses-writes.md).

**How it showed.** Two of fourteen peers were cut off for a day and started over. A newcomer joined them, and the three saved a post. After the heal, whole answers lacked it for good.

**Cause.** A visitor's records were taken only with the signatures of two other members that the rest had lost. A newcomer was never lost, and its key alone is the same as a liar's spare one.

**Fix.** After the heal the newcomer joins the rest, and so has a place, which a spare key does not. A signature now counts from a lost member or from a present one. The visitor must still have been away for a day.
So it takes three places to bring a post past the rate, as before.

**A first attempt opened a hole.** In a network that has itself started over, honest newcomers remember nobody as lost, and signed for a liar that came back. One key could then plant a post in any range.
A member now asks the sixteen around the asker before it signs, and refuses if any remembers it as lost.

**Cost.** Of three hostile members only one need stay away for a day, not all three. Each signature costs sixteen more calls, and one lying neighbour can keep a member from getting any. Its side is then believed only if three lost members return.
In a network that starts over twice, a member that is given up the second time can use the signatures that it got after the first, since its leaving has no date.

**Left.** The post stays on the side's disks and is not found

- if the newcomer is gone before the heal. The two are then the same as two liars, and `TestTwoThatReturnCannotPlantAPostPastTheRate` holds those to the rate;
- if only newcomers hold it, which takes a side of eight or more, and none of them is a replica or standby after the heal. That is read from the code.
  To believe a visitor that was never away would let it bring posts for as long as its signer is remembered as lost, which may be for ever.

**Tests.** Those in `internal/node/smallside_test.go`. `TestKnownBugWhatTwoMembersSavedWithANewcomerThatIsGoneIsNotFoundAfterALongCut` shows the first case that is left.
