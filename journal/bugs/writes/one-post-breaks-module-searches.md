# One stranger's post made the JavaScript module throw for a whole hashtag

**Found by** an independent, model-run test of the clients.

**How it showed.** An author signed with the neutral point as R. Peers saved the post, Node.js 26 refused its signature, and every page with it threw `forged`.

**Cause.** The module blamed the gateway for any signature that its runtime refused.

**Fix.** A refused signature whose R has small order counts in `rejected`, and the page keeps the rest. Any other still throws. The example for Node.js goes on after a refusal too.

**What we did not do.** Peers keep their rule. A stricter one would hide saved posts, unless it went by a post's date, which its author chooses.

**Cost.** On such a runtime the page is `partial`, and lacks that one post.

**Test.** "a signature that only some runtimes take costs no other result" in `js/murmur.test.mjs`.
