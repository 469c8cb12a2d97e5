# A request that was refused as early ran when its date came

Fixed while the server runs. Open across its restart, under a flood of keys, and for a clock that is set back.

**Found by** the project's own documents, as [what dates had left](stolen-key-and-replays.md#recorded-requests).

**How it showed.** A caller whose clock was a minute fast was told the time, asked again and was served. A minute later a recording of its first datagram was served too.

**Cause.** The server kept nothing of a call that it refused, and a date that is too early becomes right by itself.

**Fix.** It keeps the ids of early calls: the last 32 of each of the last 4,096 senders. One sender cannot push out another's.

**Cost.** Nothing until a call is early, and about 2 MB at worst (computed). No honest call takes longer, since its repeat has another id.

**What is left, and why.** None of these was built.

| Idea | Why not |
|---|---|
| Keep the ids on disk | Any stranger could then cause a sync with each datagram, and the answer would have to wait for it. |
| When the table is full, doubt all dates up to the latest that was dropped | One call that is dated a century ahead would then cost every caller a round trip, for the rest of the run. |
| When it is full, give an early call no answer | A stranger could shut out every peer with a fast clock, which needs that answer to join. |
| Store the latest date served, and never go below it | A server whose clock was once a day fast would stay a day ahead, since its callers' dates move on too. Each first contact would take two round trips for good. |
| A caller leaves its calls undated until its clock is confirmed | This alone also stops one who holds an early datagram back until its date. It adds a round trip to each first contact after every start, as did [an earlier attempt](stolen-key-and-replays.md#recorded-requests) that was removed for that. |

Handlers are idempotent, and a post waits until its peer's clock is confirmed.

**Tests.** `TestARequestFromAVeryFastClockDoesNotRunAgainWhenItsDateComes`, `TestOneSenderCannotCrowdOutAnothersEarlyCalls`.
Expected to fail: `TestKnownBugARequestFromAVeryFastClockRunsAgainAfterARestart`, `TestKnownBugARequestRunsAgainOnceItsServersClockIsSetBack`.
