# Edits stayed pending after most peers are lost

**Found by** the lab, on its first fault schedules with edits, in virtual time:

    murmur-lab run schedule --seed 9 --set all-requests=on --set settle=4m

**How it showed.** 20 of 27 peers were lost for good and retired. Posts resumed. Five edits of three posts, made during the outage, were pending half an hour later. They were listed as waiting for the `network`, and not as held.

**Cause.** Each try was admitted, and `holdIfContested` then asked for another. The author's shard and the old words were all flagged, so none could tell what had become of the post. The wait keeps an edit from bringing back a post whose delete is hidden, but nothing told its user so, or let her decide.

**Fix.** Such an edit is listed as held for the `flag`, as a post would be. It goes on by itself when the flag ends, and then yields to a delete. A confirm sends it at once. A word that does not answer at all is still waited for.

**Not chosen.** Holding it as `lost`. That would stay until it is confirmed, though the holders mostly return.

**A wrong guess.** That the wait was in `holdIfVanished`, at a gap that is `unreachable`. Holding there changed nothing. A lookup by id reports such a gap as a plain flag, so `traceOf` had already given up. It now tells a flagged word from a silent one.

**Cost.** A confirmed edit of a post whose delete is hidden shows until the holders return.

**Tests.** `TestAnEditOfAPostThatIsOutOfReachIsHeldUntilItIsConfirmed` and `TestAnEditOfAPostThatWasOutOfReachYieldsToItsDelete`. The schedule above now leaves one edit pending, held for the `flag`. It still fails its audit for that, since the lab's members confirm no edit.
