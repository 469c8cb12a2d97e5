# A timeline was whole, though its list of follows had lost some

**Found by** a tester, by reading `ReadSet`, and shown on processes. The same tester found the two below it.

**How it showed.** The three replicas that had saved a follow died. Once their range gave up, `from:following` was whole, named no gap, and lacked that author. The unfollow of the lost key was `saved` and wrote nothing. Likewise `from:@ann` said that nobody had a name whose shard had lost profiles, and a live search said `current` for all dates over a lost post.

**Cause.** A scan into a loss counts as complete, so that cursors and writes go on, and only its shard's account tells of the loss. Whoever made something else of a scan than an answer threw that account away.

**Fix.**

| What rests on the scan | Now |
|---|---|
| A copy of a list | keeps the account. Timelines, searches for people and their `followed_by`, and `GET /v1/follows` name the gap. |
| A followed list of mutes | stays as it was until the loss is accepted. |
| An unfollow of a key that the list lacks | is refused until then. There is no record to delete, and the follow would come back with its holder. [That proved too narrow](../writes/removal-under-a-loss-is-called-saved.md). |
| A name with no bearer | is nobody's only if its shard has no gap. |
| A live search | says `skipped` up to the gap's date, and is `current` from there. |

**Left.** `skipped` has no way to say "any date". So a stream whose list or name has the loss owns up to the gap's dates, and then goes on without the authors that were lost. [It now says so](../live-searches/stream-is-current-without-lost-authors.md).

**Cost.** A new stream of a rare word says `skipped` once for as long as its range has the mark, accepted or not.

**Tests.** Those in `tests/searches/losses_test.go`.
