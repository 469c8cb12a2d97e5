# One client's half-done edits stopped the holders from finishing anybody's deletes

**Found by** a tester, by reading how duties get their places.

**How it showed.** A modified client with 20 keys wrote one edit for each to its own shard alone, then 30 older versions, and from then on claimed every slot. All five members had 600 duties that never ended. An honest app's purged posts still showed after 90 s.

**Cause.** 512 duties run at a time, first come first served, and one kept its place while it waited for a loan that never came. Each displaced version made a duty, though all completed the same edit.

**Fix.**

- One duty completes an edit, and the others end with their retractions. It gives up once the edit has lacked nothing but a loan for ten minutes: an author who uses every slot has a device that can finish it.
- The next place goes to the author who has fewest. One with two more than that gives up a place at once.
- A duty whose attempt got nowhere gives its place to any that has never run, and after its pause to any at all. That also covers words whose replicas are away, and cards.
- In the line for upload, a duty stands further back for each earlier one of its author's. With places alone, the honest duty ran at once and then waited 35 s behind 500 others' rounds.

**Not chosen.** A time slice for every duty. A stopped duty forgets which terms it has reached, so on a thin link a large backlog would never end. A cap for each author alone is passed with more keys.

**Cost.** While the places are full, the end of each duty goes through the keys of the outbox. With over 512 keys whose duties have yet to fail, a new one waits until one does, which can take a period and a half.

**Tests.** `TestEditsThatCannotBeFinishedStopNoOtherDuty`, `TestWhichDutyGivesUpItsPlace`.
