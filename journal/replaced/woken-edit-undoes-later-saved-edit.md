Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# A device that woke signed its old edit over a later one

**Found by** an independent test of the fix for [crossing edits](crossing-edits-lose-one.md), which had caused it.

**How it showed.** A phone's new bio showed on the network, and the phone slept before it heard the replies. A laptop then saved the old bio again. The phone woke and signed a third version with the bio that had been taken back.

**Cause.** A later version that had the old value was taken for one that never saw the edit, unless a step had failed meanwhile. A delivery rides out a pause without failing.

**Fix.** No device puts its edit above a later version unasked, since the records cannot show whether that took it back on purpose. The edit is held. The device of the later version still signs a third if it is shown the earlier, and that ends the hold.
A sent edit is compared with the version on which it went out, which its task now keeps as `Base`.

**Not chosen.** A time limit on signing the third version. The same wrong answer would remain within the limit.

**Cost.** If edits cross and only the earlier one's device learns of it, the member must confirm that edit.

**Test.** `TestASentEditDoesNotUndoALaterOneThatTookItBack`.
