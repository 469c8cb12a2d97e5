# Work on many records, at 128 kbit/s and at a round trip of 2 s

**The question.** The fixes for [poor links](../bugs/live-searches/live-search-never-catches-up-on-a-thin-link.md) were tested with 20 to 60 posts. Does the work also end with 500 of the greatest length?

These are single runs in virtual time, with eight storing peers and an identity that two devices share.

| Work | 128 kbit/s | Round trip of 2 s |
|---|--:|--:|
| A stream's catch-up | 2 min | 1.5 min |
| An export | 3 min | 4 min |
| An import | 86 min | 34 min |
| The same import again | 6 min | 51 min |
| Taking it back | 51 min | 27 min |
| The purge of `leave`, beside an open stream | 73 min | 46 min |
| Publishing 4,096 mutes | 4 min | 10 min |
| Withdrawing them | 8 min | 11 min |

The stream gives the newest 200 to 400 posts, and says `skipped` for the rest.

**Wrong guesses.**

- An import seemed to hang. Its workers waited in `sync.OnceValues`, and virtual time stands still while a goroutine waits for a mutex. They now wait on a channel.
- Purges seemed never to end. The test polled without the reply's `until`, so each poll began another purge, and hundreds of them flooded the link.

**A find.** In one run without a fixed seed, the purge at 128 kbit/s was not saved after two hours. [Its own tombstones had stopped it](../bugs/purges/tombstones-stop-a-purge-on-a-thin-link.md).

**Tests.** `TestManyPostsAreCaughtUpWithExportedAndLeftOnAPoorLink`, `TestALongListOfMutesIsPublishedAndWithdrawnOnAPoorLink` and `TestAnImportEndsAndIsTakenBackOnAPoorLink`.
They have these sizes with `MURMUR_TEST_FULL_SIZE=1`, and then take seven minutes of processor time.
`TestKnownBugAPurgeOnAThinLinkTakesSecondsForEachLongPost` is expected to fail: 30 such posts take about three minutes.
