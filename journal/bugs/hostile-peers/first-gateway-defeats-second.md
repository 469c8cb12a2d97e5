# A dishonest first gateway had the honest second say `saved` for writes that never showed

**Found by** a tester, with a proxy before an unchanged gateway.

**How it showed.** The first gateway dated an edit before the post's previous one, or added one request id to every post. The second then saved a version that had already lost, or gave an earlier post's receipt.

**Cause.** The module signed whatever the first offered within an hour of its clock, passed that one's unsigned fields on to the second, and threw the second's own offer away.

**Fix.**
- Both gateways offer a record before anything is signed. The module signs the one with the lower epoch, or else the later date. An honest offer is new and later than the versions that its gateway knows, so the signed one is too. That also covers the very bytes of an earlier post, and needs no tolerance between the two clocks.
- It sends only messages and signatures, and a receipt must have the record's id.
- With one gateway too, an edit must be later than the version shown, and an undated post has no epoch.
- A list's undated record that is answered `deleted` is a `conflict`, and no longer counts as saved.

| Not chosen | Why |
|---|---|
| Ask the second for the post's version | Its search may lag by 10 s, and posts and profiles would need rules of their own. |
| Refuse offers whose dates are far apart | Any bound lets a smaller lie through, or refuses honest clocks. |

**Cost.** No further request, but for an edit one more fetch of the post. A silent second gateway now delays the write to the first by up to 35 s, and a dishonest one can make it fail by offering a future date. Just after a purge, a gateway whose clock is behind the purger's offers an epoch, and the post fails until that clock has caught up.

**Left.** A lone gateway can still give a dated post a higher epoch, since the module cannot read purges. Reads go only to the first, so it can hide the record that an unfollow would delete.

**Tests.** In `js/murmur.test.mjs`, "a first gateway cannot have the second save a record that has already lost" and "a lone gateway gets no signature for an outdated edit".
What is left has cases that begin with "known bug", there and in `js/follows.test.mjs`. One more shows that a hidden profile defeats `-from:@name`.
