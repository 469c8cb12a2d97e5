# A Hebrew post that began with an @name or a link ran from left to right

Found by a tester, by trying a public report.

**How it showed.** "@dana השביתה נמשכת?" stood flush left, with its question mark before its first Hebrew word. Many replies begin so.

**Cause.** The first strong letter sets a text's direction, and only hashtags were isolated.

**Fix.** Mentions and links are isolated too, in posts, bios, pending writes and confirmations.

**Left.** A link without its scheme still decides, and so does a mention in a field that is being typed in.

**Test.** `TestAMentionOrALinkDoesNotSetAPostsDirection`.
