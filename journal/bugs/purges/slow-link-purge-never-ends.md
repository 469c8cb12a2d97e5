# On a slow link a purge never ended

Fixed. **Found by** an independent, model-run test of the fixes to purges. The second release has it too.

**How it showed.** At a round trip of 0.85 s, posts and single deletes were saved, but `delete --all` and `leave` waited for `network` for good and deleted nothing.

**Cause.** The purge listed its posts under a search's deadline, in which a lookup and a read do not fit at that pace.

**Fix.** The listing's time grows with the link's round trip, from 0.3 s on.

**Left.** A write's own round lasts 2.5 s, so on a link that is slower still nothing is saved at all.

**Test.** `TestAPurgeEndsOnALinkThatIsTooSlowForASearch`.
