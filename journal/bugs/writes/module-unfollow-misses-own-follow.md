# The module's unfollow missed its own follow

**Found by** a tester, on a busy gateway with no fault.

**How it showed.** `await follow(…)` and then `await unfollow(…)` both succeeded, and in about a quarter of the rounds the key stayed on the list for good. A publishing just after a withdrawal could throw a false `conflict`.

**Cause.** A change deletes what one search shows, and a search may lack a post for 10 s. Go adds its own recent writes to each read. The module did not, although the design said so.

**Fix.** `js/recent.mjs` keeps a key's list writes while they are pending and for 10 s more, and every read of its own lists applies them. They are in `memory`, so a reload and other tabs have them too.

**Elsewhere.** Two calls that did not await each other missed each other as well. A client's changes of one list now take turns. A withdrawal does not wait behind a long publishing, but stops it.

**Cost.** A read of one's own list first asks after each post that was left pending. The last writes stay in `memory` until the next one, though they count only for 10 s. Two tabs do not take turns, and count as two devices.

**Tests.** In `js/follows.test.mjs`, "an unfollow finds the client's own follow that searches still lack" and "an unfollow that does not wait for an earlier follow". In `js/mutes.test.mjs`, "a withdrawal stops the client's earlier changes".
