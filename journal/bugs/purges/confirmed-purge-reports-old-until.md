# A confirmed purge reports the until of its first request

**Open. Found by** reading, and shown in virtual time.

**How it shows.** A purge was held as `offline`, and confirmed two minutes later. It deleted a post of the minute between, as it should. Its receipt still gave the first request's time as `until`, which is before that post.

**Cause.** The `until` is also the purge's name: its id follows from it, and a caller waits by repeating it.

**Not tried.** Reporting the new time. A caller that repeats the last reply's `until`, as the docs advise, would then begin a second purge. The peer would have to keep both names, for a figure that decides nothing.

**Test.** `TestKnownBugAConfirmedPurgeReportsTheUntilOfItsFirstRequest`.
