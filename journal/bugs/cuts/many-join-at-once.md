# A burst of joins sometimes took too long

**Found by** the project's own test, `TestManyJoinAtOnce`, which failed now and then. Repeated, it failed in 2 of 274 runs, each for another cause.

**A peer behind NAT stored for over 30 s.** A test of reachability had two helpers. A joiner soon has sent to many members, so both were often familiar, and after three such tests it stored on trust.
As a member it sent to everyone, and strangers grew scarcer still. A helper that proves familiar is now replaced, up to eight in all.
With a quarter of the members familiar, 8 to 18 of 40 tests used to miss the NAT. Real processes also knock from a new port, which the simulated peers of that test cannot.

**A table stayed at 128 of 151 members.** It still held the whole ring, while the others had narrowed to 25 ranks each way. Its outer band was three times as wide as any partner's table,
so the far end was pulled only when the partner happened to be there. A pull now goes on with a member of the part that the partner's table did not cover.

**Cost.** Up to six more knocks in a test among familiar peers. One more pull a band and round for a table that is much wider than its members'.

**Tests.** `TestATestOfReachabilityLooksForAStranger` and `TestAWideTableAmongNarrowOnesLearnsOfItsFarEndSoon`. Each failed in 4 of 4 runs before.
With both fixes `TestManyJoinAtOnce` passed over 150 runs in a row, which at the old rate proves little by itself. In one the ring took 20 s of the 30 allowed, for a cause that was not found.

`TestPeersReturnAtNewAddresses` had failed once too. It passed 152 of 152 runs before any of these changes, so no cause beyond those in [reachability](../../decisions/reachability.md#when-every-peer-moves) was found.

**Still open: the last join can take over 8 s.** It took 5.3 to 8.3 s in 19 runs, and over 8 s in one. The one seed's upload budget sets that time.

| Attempt, 4 or 5 runs each | Last join | |
|---|---|---|
| Join before the test of reachability | 5.1 to 6.2 s | A small gain, and most knockers are then no strangers. Not kept. |
| A seed with no upload limit | 2.0 to 2.4 s | Breaks the ceiling, and the test failed a later step in 4 of 5 runs. In the fifth the ring took 14.6 s to close. |
