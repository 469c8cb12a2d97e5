# A poll started a cancelled purge again

**Found by** an independent, model-run test of cancels.

**How it showed.** A script ordered a purge with its own `until`, and waited by repeating the request. The member cancelled it, and the next repeat deleted every post.

**Cause.** A repeat with the caller's own date counted as a new order unless the old one was running.

**Fix.** A cancelled order stands, and every repeat gets a 409.

**Rejected.** Refusing only the first repeat. A lost reply, or a second poller, would still delete.

**Cost.** To order the same purge after a cancel, a caller must change its `until`, if only by a microsecond.

**Test.** `TestAPollDoesNotRestartACancelledPurge`.
