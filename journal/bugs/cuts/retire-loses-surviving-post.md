# A right retirement lost a post whose replicas survived

**Found by** an independent, model-run test of replica sets.

**How it showed.** Among 27 peers a range's nine voters napped, and stand-ins saved a post. Five of its holders died while the other two napped. The voters woke, and the five were retired. The flag went, and the post was not found again when the two woke with it.

**Cause.** [A roll call did not count the retired](retired-majority-posts-vanish.md), so it ended with only the two unheard. They then ranked past the voters, where nobody copies from them.

**Fix.** The same. The five stay unheard, so the call goes on, and copies from the two when they wake. They keep their copies meanwhile, since nobody drops one while its range is flagged. If they stay away for a day, their visit is taken.

**Not taken.** A former replica could write anew whatever the present ones lack. That would heal this case some minutes later, but answers would be wrong until then.

**Cost.** The range is `partial` for a day, since three of the five may have saved something by themselves.

**Test.** `TestAPostOutlivesTheRetirementOfMostOfItsStandIns`.
