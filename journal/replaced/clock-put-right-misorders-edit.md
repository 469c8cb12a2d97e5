Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# A clock that was put right between two offline runs misordered a change of a profile

**Found by** random schedules, in a test of [an earlier fix](corrected-clock-revives-profile.md).

**How it showed.** A phone whose clock was 30 s slow removed its profile offline, just after the laptop had renamed it. It restarted with the right time, and dropped the removal as the earlier. With a clock 30 s fast, its edit undid a later one.

**Cause.** A reading that a right clock could have given was taken to be right.

**Fix.** If the clock is right after the restart, it may have been put right. The change then lies anywhere between the last time that the peer had heard and the restart, and is held if another device's of that span conflicts with it.

**What failed.** The same bounds for a clock that is wrong after the restart. That held profiles which two tests rightly expect a later removal to end.

**Rejected.** Lowering the version to the start of the span, by reading. A third device's older change would then replace it, with every clock right.

**Cost.** A device with a right clock is asked too, if its peer started offline, took the change, and restarted.

**What is left.** A clock that goes from one wrong time to another is still taken to have been right, or as wrong as it is now: `TestKnownBugAChangeBetweenTwoWrongClocksUndoesALaterOne`.

**Test.** `TestAChangeByASlowClockThatIsPutRightIsHeld` and `TestAChangeByAClockThatWasALittleFastUndoesNoLaterOne`.
