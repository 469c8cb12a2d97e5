# A person who was renamed between pages was on none of them, or on two

**Found by** an independent, model-run test of recorded histories. The repeat was a known issue.

**How it showed.** Twelve people matched throughout. One shortened a display name after the first page, and following `next` gave eleven, with no flag.

**Cause.** The cursor was a place in the ranking, and a rename moves a person to any rank of any list.

**Fix.** A rename never changes a key. The cursor names everyone who was given by rank, so nobody comes twice. A search of several pages ends by reading all lists in the order of their keys, and gives whoever is not named.
Once 200 are named it goes there at once. Replicas serve that order under three new modes of the filter. A peer that lacks them refuses the read, so the page is flagged and never wrong.

**Rejected.**

- Giving those whose version is newer than the search. An offline edit arrives with an old version.
- Reading by key with `Proofs`, which needs no new mode. It sends every profile of the shard that does not match, in full.

**What failed.** At first the last part fetched the named profiles again. With 200 of the greatest size its page ran out of time. It now refers to those that the peer has seen.

**Cost.** The last page of a search of several takes another read. A cursor grows by 11 characters a person. Beyond the first 200, people are not ranked, and an exact username may follow others:
a cursor of bounded size cannot both rank everyone and know who has moved. A cursor for people from an earlier release is refused, since it names nobody.

**Test.** `TestPagingGivesEachPersonOnceThroughRenames`.
