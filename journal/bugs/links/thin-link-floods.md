Replaced by [pacing by the link](../../decisions/pacing-by-the-link.md).

# A link that is slower than the upload limit is flooded

**Found by** an independent, model-run test of recorded runs.

**How it shows.** A client on a link of 128 kbit/s, with the default limit of 800, makes ten posts of 40 words. Nine are pending after a minute, and it has sent four times what the link carries. e1afeaa floods it too, but saved all ten in 57 to 60 s.
With `--max-upload 100kbit` all are saved in 42 s.

**Cause.** Writes are paced by the limit, and nothing measures the link. The transport resends what the link drops. [The window of retries](../load/backlog-drains-four-at-a-time.md) widens with each success, which makes it worse than it was.

**Tried in vain,** with the same script on a busy machine:

| Change | Pending after a minute | Sent |
|---|--:|--:|
| None | 9 | 4.1 MB |
| The window never widens, as in e1afeaa | 4 and 4 | 3.5 MB |
| While over 30% of answered calls were resent, it does not widen, and writes spare bytes | 7 and 7 | 3.7 MB |
| That, and first tries wait in the window too | 1 and 8 | 3.2 MB |

None ends the flood, since even four rounds resend more than the link carries. The first brings back a slow drain on every distant link, which is the commoner case. The others are thresholds, and were not kept.
The cure is a congestion window for the whole endpoint, which changes the timing of every call.

**Expected to fail.** `TestKnownBugALinkBelowTheUploadLimitKeepsPostsPending`.
