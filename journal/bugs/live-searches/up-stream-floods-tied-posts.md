# Under `murmur up`, a restart gave old posts of one date as news

Fixed. **Found by** an independent, model-run test of the clients.

**How it showed.** A stream opened with 20 of 100 imported posts that had one date. After its peer was restarted it gave the other 80.

**Cause.** A stream looks after the posts from an id on, but `since` and `resume` carry only that id's time. So the resumed stream began at the first post of that date.

**Fix.** When it resumes, `up` notes the oldest post of that date that it gave, and passes on no post or delete from below it.

**Not chosen.** Dropping every post of that date that was not given. One that came during the restart, and lies among those that were, would be lost.

**Left.** A client's own `resume` gives the matches from that time on, as documented, and so all of that date. To be exact it would have to carry an id.

**Test.** `TestAResumedStreamGivesNoOlderPostOfItsFirstDate`.
