# The JavaScript module called odd input forged, and ended streams in silence

**Found by** an independent test.

**How it showed.** A payload in line-wrapped base64, or the username `@@x`, threw `forged` on an honest gateway. `follow` ended without an error when the gateway stopped cleanly, so an app went on showing a list that nothing kept current.

**Cause.** The module compared a payload's spelling, not its bytes. It took one `@` off a username, and the gateway took another. And it took the end of a reply for the end of a live search, which has none.

**Fix.** It spells a payload anew before it sends and compares it, and leaves the `@` for the gateway to take off. A stream that ends without a final `error` event throws `unreachable`, as the Go client's does.

**Cost.** An app that reopened `follow` only when its loop ended must now catch `unreachable`, as it had to for a broken link.

**Test.** "an app's own odd input is no forgery" and "a stream never ends without an error" in `js/murmur.test.mjs`.
