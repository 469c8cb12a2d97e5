# A matcher that may say "maybe"

## The problem

The checker must know which posts a query finds without using the peer's tokeniser, or one mistake would be made
on both sides. But the public rules leave corners open: whether `user` finds `@user`, where a Thai word starts,
whether `™` joins its neighbour. Real posts are full of those corners, and one disagreement fails a run.

## Options

| Option | Outcome |
|---|---|
| Import the peer's tokeniser | Not built. It cannot catch a matching bug. |
| A second tokeniser that always says yes or no | Not built. It would have to copy the peer's choice in every open corner. The table below shows how many there are. |
| Two readings: what a post surely holds, and what any fair reading finds | Kept. A post between the two may appear or not. |

## Measured

We compared the two matchers on 200,000 real posts (TweetEval, AfriSenti, UMSAB, Wisesight, Weibo NER), in both
directions: each word that the checker is sure of, and each term of the peer's that the lab might search for.

| | First version | Now |
|---|--:|--:|
| Sure (word, post) pairs | 2,362,215 | 2,396,294 |
| of which the peer does not match | 3,386 | 0 |
| Pairs that the peer matches | 2,605,388 | 2,626,426 |
| of which the checker says no | 6 | 0 |
| of which it says maybe | 192,318 | 278,809 |

The "maybe" pairs include `user` in `@user`, an artefact in a third of these posts that the lab replaces.

The wrong guess was that any stretch of Thai that does not cut off a combining mark is a fair query. Every
disagreement we looked at was such a stretch that ended inside a syllable, which the peer rightly does not find. The
checker is now sure of a Thai boundary only before a vowel that is written first. The six were keycap emoji and an
accent on an Ethiopic letter.

Of the 91 model-labelled cases that define matching, it decides 88 correctly and says maybe to three: a Thai word
inside a run, an elided French article, and a domain inside a link. The peer's own tests cover those.
