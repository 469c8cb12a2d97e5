# A flagged answer showed deleted posts of a word that had got lanes

**How it showed.** In a starved audit on 100,000 peers, two searches showed posts that had been deleted 66 to 97 s before. Their term had `responded`.

**Cause.** Once a range is handed over, its tombstones go to the child. The post can still be shown from elsewhere: by the parent until its drain has
caught up, by a rival hand-over's lane, or by a hostile replica. A reader that reads every shard meets both. But if it could not read
the newest lane it vouched for nothing, and returned whatever had arrived. The answer was flagged, so no promise broke, but it gave no sign that a result might be dead.

**Fix.** Once its term has responded, such an answer leaves out each due post that an unread shard could hold.

| Rejected | Why |
|---|---|
| The parent also stores the tombstone | A delete that follows a contact's hint never reaches the parent, and it would not stop a liar or a rival lane. |
| A faster drain | It only shortens the time. |

By reading, a whole answer cannot show one: every shard that could hold a result has then been read down to it. An answer whose terms are all `missing` still shows what arrived.

**Test.** `TestAFlaggedAnswerShowsNoDeletedPostOfALaneThatItCouldNotRead` failed before.
