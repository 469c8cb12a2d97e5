# Long edits made a word's log unreadable

**Found by** a tester, by reading, and then on processes. It was a regression of [retractions that name their edits' terms](../hostile-peers/retraction-alone-hides-post.md).

**How it showed.** While a reader slept, 150 posts of a word were edited to 45 words each. Its stream then told of no delete of its older posts, and sent 17 MB an hour with no news.

**Cause.** A log listed each edit's retraction, and was bounded by count. A retraction had grown to 4 kB at most, so the reply no longer fitted a message. The reader took that for a refusal, and asked for the same span again.

**Fix.** A log names an edit by its post's id and its revision, in 48 bytes. The stream only ever took a retraction as a reason to read the post again. A reader refuses a log that lists one, so none can fill a relay's log.

| Other lists of tombstones | Bound |
|---|---|
| A relay's page | Three, beyond its bytes. A retraction is now left out if it would pass those. |
| A holder's page | Its bytes, and then three shadows. Those could always be whole edits, and fit. |
| Repair, hand-over, and the search for strays | Bytes |
| Marks, polls and tips | They hold only ids. |
| `RelayedBytes` | It only sizes a request's padding. A longer reply costs a round trip, so it is left alone. |

**Rejected.** Bounding the log by bytes. Ten long edits would end a list that used to hold 160, and the stream would skip the deletes behind them.

**Cost.** A named edit proves nothing, like a tip. A hostile holder can have a stream read posts again that nobody has edited. It cannot change what the stream shows.

**Tests.** `TestAStreamHearsOfAnOldDeleteAmongLongEdits`, `TestARelaysLogListsEachEditOfAPostOnce` and `TestAPageOfLongPostsHasRoomForDeletesAndNoneForLongRetractions`.
