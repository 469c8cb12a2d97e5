# A copy of a running peer said that it stored, and named no problem

**Found by** an earlier model-run check.

**How it showed.** A peer's folder was copied and started beside it. Both said `storing`, and named no problem.

**Cause.** They have one key. Each took the other's record for one from its own past, and outbid it, without end.

**Fix.** A record with the peer's key and another address, which outbids one that this process has signed, can only be another process's. Both then report `key_in_use` with that address, until a minute after the last such record.
Neither stands down: they cannot tell which one the operator wants.

**Tests.** `TestACopyOfARunningPeerIsReportedUntilItStops` and `TestAPeerThatMovesOrIsRestoredHasNoCopyToReport`.
