# Back showed an older profile, and a removed one

Found by an independent, model-run test of imports and the page.

**How it showed.** After the page had shown a new name and bio, Back brought the old ones, for good, and a profile that had been removed.

**Cause.** A list of people was not asked for again, to keep its order. Its cards, and the names on posts, heard of no change while they were off the page.

**Fix.** Every profile that the page reads goes into one table, from which cards and names are drawn. A removal keeps the version that it ended, and an answer that was overtaken is ignored. Back asks again and keeps the old order.

**Cost.** One search for each 20 people on Back.

**Left.** A removal that the page has not seen shows until that answer comes. A person's absence from another search proves nothing, as they may have been renamed.

**Tests.** `TestBackShowsNoOlderProfile` and `TestBackShowsNoOlderNameOnAPost`. The second passed without the fix at first: the posts were still on the page when the new name came.
