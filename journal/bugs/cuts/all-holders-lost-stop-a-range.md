# A range that lost all its holders saved nothing

Fixed unless all nine voters are lost. **Found by** the project's own documents.

**How it showed.** From 435 members on, seven neighbours died, and posts for their range stayed pending for a day. Five were enough if both standbys had yet to make a copy.

**Cause.** A fenced set saved only if a replica's history went back to the founding, and only holders have such a history. But all that saving needs is to know which sets must be fenced.
A voter with no copy knows that: it forgets a set only once three replicas have renewed past it, with their voters' leave.

**Fix.** Such a voter's sets are taken on like a lone survivor's, and whoever has taken them on may save once they are fenced.
The range still has no past, so it is flagged exactly as before: until holders return, or its loss is accepted.

| Weighed on paper | Why not |
|---|---|
| Giving that voter a past | It does not know what the replicas owed, and it keeps no breaks. |
| Letting both flanks' fences free a range that knows no set | A side whose standing has crept can have both flanks honest. Five deaths there would let it save beside a whole range. |

**Left.** With a third lost, one range in 20,000 loses all nine, where one in 2,200 loses seven (computed).

**Tests.** `TestARangeThatLosesAllItsHoldersSavesUnderTheFlag` failed before. `TestAllHoldersBeyondACutHideNoPostThatIsSavedWithoutThem` is the guard. `TestKnownBugARangeThatLosesAllItsVotersSavesNothingInALargeNetwork` shows the rest.
