Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# A profile that was set offline by a fast clock undid later changes

Found by an independent, model-run check of a record against every promise.

**How it showed.** A phone whose clock was an hour fast took an edit offline. The laptop then removed the profile, or renamed it. When the phone came back its older edit won.

**Cause.** A version is a time. One from [a slow clock](../bugs/purges/slow-clock-leave-keeps-posts.md) was raised before it went out, but one from a fast clock was not lowered. The peer also numbered its later edits on from it.

**Fix.** An unsent version is lowered to the time at which it was made, unless that is below what it replaces. Pending versions are ordered by the corrected number, so that lowering the last does not put it before the others.
An unconfirmed reading no longer counts as the peer's last version.

**Not chosen.** Numbering such an edit just above the last one known, and always raising it. That is less code, but a right clock's reply would then name a version that never shows.

**An app's profile** cannot be signed anew, so `prepare` gives a 503 until the peer has heard the network's time, as for an app's purge. A version just above the last one known would have kept that write available,
but it would lose to any change that the peer has missed, and a removal would be `saved` while the profile stayed.

**What is left.** An edit keeps a fast version if it is made on top of such a pending one after the clock has been confirmed.

**Test.** `TestAnEditByAFastClockUndoesNoLaterOne` and `TestAnAppsProfileByAFastClockUndoesNoLaterOne`.
