# The page kept a deleted post, dropped a person, and passed a draft on

**Found by** an independent, model-run test in a browser.

## A deleted post stayed while over 200 new ones waited

The list is mended by reading it again from the top, which stops once it lies too far down. Nothing looked at it after that, nor while the stream skipped posts.

In those states the page now asks for each post on the screen by its id, one at a time and once in 10 s. Asking for the whole list would be up to hundreds of reads.
Adding `until:` to the query would take one search for 20 posts, but the page would have to parse queries, and a hot tag's relays do not serve such a search. A post that is scrolled into view can show for a second or two.

## Back dropped a person

Back read as many people as the list had, and took anyone who was not among them to be gone. But the order changes with the keys that the member knows, so the last could have moved to the next page.
The test shows that with a scripted peer. On simulated peers, opening one of 40 listed strangers moved nobody out in 15 tries, so it takes other familiar keys.

The page now reads on until it has met everyone shown, or 200 more, and keeps the list's end. Asking for the missing person's profile would be cheaper, but makes their key familiar, and so would move a namesake ahead.

## A removed identity's draft passed to `default`

A draft had an identity only once it had been tried. It now has one from its first letter, and only *Post as* changes that.

**Tests.** `TestADeletedPostGoesWhileTooManyNewOnesWait`, `TestBackKeepsAPersonWhomAnotherHasPushedToTheNextPage` and `TestARemovedIdentitysDraftPassesToNobody`.
