# A clean stop beside a newcomer cut off a small network

Fixed in part. **Found by** a tester of the operator's tools, on processes, in 7 runs of 7.

**How it showed.** Five members are stopped down to three. A newcomer starts, and one more old member is stopped at once. It exits with 0 after a second. The three that run are then cut off until the stopped are retired.

**Cause.** Below the floor a stop takes the network to be shutting down, and does not wait. It goes by its voters, and a newcomer that still copies is none. Two of five then seat nobody.

**Fix.** Such a newcomer already asks the members for votes, to borrow their standing. A whole member that would have stopped in vain now runs on while one has asked within 8 s. Once that has joined, the rules for replacing machines hold the stop until the baseline has followed.
No rule of standing changes. The tester's script passed six runs of six, in which the stops took 22 to 32 s.

**What failed.** At first it waited only while the caller was still outside the table. A newcomer that joined during the farewell was then neither outside nor a voter. It now goes by that farewell's voters.

**Cost.** Such a stop takes up to 45 s. A stranger, or a member with a full disk, can bring that about.

**Left.** That is why the wait has a limit, and a newcomer with much to copy can outlast it. Nor does a newcomer ask anybody while it tests its address. That takes 6 to 16 s if it picks a stopped member as a helper, as it did in a third of our runs in virtual time.
The guide has operators wait until a newcomer stores, which avoids both.

**Tests.** `TestAStopWaitsForANewcomerThatHasYetToJoin`. `TestKnownBugAStopBeforeANewcomersFirstCensusCutsOffTheRest` shows the rest.
