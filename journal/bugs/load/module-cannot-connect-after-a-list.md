# An app could not connect just after it had changed a list

**Found by** a run of CI, in which `connect` threw `rate_limited` in `js/mutes.test.mjs`.

**How it showed.** Taking a key out of a pack makes 16 posts, and withdrawing them 16 deletes. At ten tokens a write that is twice a caller's burst, so the change waits for the gateway's rate, 25 s in that test, and ends with next to no tokens. A page that is reloaded then, or another member's behind the same address, was refused its first request. Chirp then showed the error, and had no client with which to try again.

**Cause.** The module waits for the rate in the requests that it makes of its own accord, and leaves to the app those that the app asks for. The status that `connect` reads is of the first kind, and did not wait.

**Fix.** It waits, as the others do, for up to 35 s.

| Not chosen | Why |
|---|---|
| A status costs nothing | The route would be the only one that a caller can flood. |
| Every call waits | Searches made while typing would queue up, and all be paid for. The app knows which it still wants. |

**Cost.** None.

**Test.** "an app that is reloaded just after it has spent its rate still connects" in `js/murmur.test.mjs`.
