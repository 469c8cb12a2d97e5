# Muting a prolific key made searches of its tag empty

Found by an independent, model-run test of the clients.

**How it showed.** With 200 muted posts above the real ones and a round trip of 100 ms, a search ran out of time with no results. A stream opened empty and said `current`.

**Cause.** Muted posts were fetched and then hidden, 22 to a read, one read after another.

**Fix.** Each further read asks for as many more as were hidden. Once a search has met 20 posts of one hidden key, its reads name that key's tag, and replicas leave
those posts out. Replicas of the last release ignore the new field, and the larger reads still help there. A stream whose first page runs out of time reads on before it opens.

**Cost.** The word's replicas learn of such a mute. Larger reads alone would not tell them outright, but they could guess it from a reader who swallows page after page of one key, and
2,000 posts are about five seconds of a replica's default upload. A key with fewer posts in the way is never named.

**Test.** `TestAProlificMutedKeyEmptiesNoPage`, with replicas that heed the field and ones that do not.
