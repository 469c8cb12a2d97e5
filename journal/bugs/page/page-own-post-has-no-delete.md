# The page offered Mute, and no Delete, on the member's own posts

Fixed. **Found by** an independent, model-run test of the clients.

**How it showed.** Posts that were listed before their key file was opened kept **Mute**. So did a first `murmur post` that arrived live, before the page had heard of the new identity.

**Cause.** A card asked once whose it was, and was then kept for as long as its result was.

**The same mistake elsewhere.** A person's card kept or lacked "you", the posts of a removed identity kept **Delete**, and a post of today still showed only its time of day after midnight.

**Fix.** Every draw renews those parts of a card in place, so the focus and open app data stay. The list is drawn when the identities or key files change, and at midnight.
A list of identities that a later one has overtaken is ignored.

**Left.** An identity that another program has made is known at the next poll, within 3 s. Whoever has muted their own key unmutes it under **Profile**.

**Tests.** `TestCardsFollowThePeersIdentities`, `TestPostsGetDeleteWhenTheirKeyFileIsOpened` and `TestAPostOfTodayGetsItsDateAfterMidnight`.
