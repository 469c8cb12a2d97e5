# One `bring` drew 15 times its bytes to an unproven address

**Found by** an independent, model-run test of links.

**How it showed.** A stranger sent one datagram of 123 bytes and never answered. Its address was sent 1,780 bytes, so with a false source any member was a reflector.

**Cause.** A visit began with a padded `compare` to the address that the request claimed, resent for 4 s. The same mistake had been mended in `reach`, with a test of only that method.

**Fix.** A replica first pings the visitor, out of the three times that the request has earned. The visit begins, and takes one of the places for visits, only once that is answered.

**Elsewhere.** A replica polls a former member wherever that has last polled from, and one poll of 163 bytes drew 720. Such an address is now pinged first too (`TestAFormerFellowCannotAimPollsAtABystander`).

**Rejected.** Demanding a token, as `watch` does. The last release's visitors send none, so one that came back with the only copy of a post would have been turned away.

**Cost.** Up to two more round trips for each visit, and for the poll of a former member that has moved.

**Test.** `TestNoRequestDrawsOverThreeTimesItsBytesToAnUnprovenAddress` sends every method from an address that never answers: empty, with every field set, and as the pinned sample if there is one. Only `bring` failed it.
