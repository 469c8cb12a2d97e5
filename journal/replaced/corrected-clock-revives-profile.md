Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# An earlier offline edit undid a saved removal, once its clock was put right

**Found by** an independent, model-run test of the clients.

**How it showed.** A phone whose clock was an hour fast took a profile offline. The laptop then removed the profile. The phone's peer restarted with the right time and went online, and the profile was public again, with a version an hour ahead.

**Cause.** After such a restart the only sure bound on the edit's time is the last that the peer had heard. [The earlier fix](fast-clock-profile-beats-later.md) would not lower a version to that bound, for fear of losing the edit, and so sent one that it knew to be impossible. An edit on top of such a one inherited its version.

**Fix.** An unsent version always goes by the earliest possible time, so it replaces nothing that may be later. If it then loses to a version that may be earlier, it is held as `profile`. One device's pending changes are ordered by a rank of their own, since their corrected times can be out of order.

**Not chosen.** Sending it with its likeliest time. After a reboot that is the peer's start, which beats every change made meanwhile.

**Cost.** A whole profile or removal of doubtful age waits until the network can be read, if the secret may be elsewhere.

**What is left.** If a clock is set between two offline runs by less than the time offline, its wrong reading is a possible one. The change is then ordered by that reading, or by the next run's error. Two of 100 random schedules met this.

**Test.** `TestAProfileByAClockThatIsPutRightUndoesNoRemoval`, `TestAnEditDoesNotInheritTheVersionOfAFastClock` and `TestOneDevicesEditsKeepTheirOrderWhateverItsClockDoes`.
