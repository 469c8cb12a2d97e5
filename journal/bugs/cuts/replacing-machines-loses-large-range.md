# Replacing machines by the guide lost a large range

**Found by** an independent, model-run test of the operator's tools and the disk.

**How it showed.** One range held 52 MB, and peers had the default upload. Its seven holders were replaced in turn, as the guide said, by newcomers that landed elsewhere. Every old peer exited with 0.
Afterwards 30 of 80 words showed none of their 600 saved posts.

**Cause.** A stopping peer counted the members of its sets that answered, and a successor answers long before it has the data. Its wait also ended after 45 s, though the copy took minutes.
And `ready, storing` spoke only for the newcomer's own ranges.

**Fix.** The farewell also gets, for each range that the peer holds, the partners that report a lease on it. With fewer than three of those outlasting it, the peer runs on for as long as a member that stays could make a copy.
Peers that stop together go in the order in which they began, so the earliest that waits always has successors that are copying.
`status` says `short_of_copies` on every holder of such a range, the guide waits for that, and its unit no longer lets systemd kill the peer after 90 s.

| Option | Why not |
|---|---|
| A longer deadline, or one that follows the bytes sent | Any deadline loses some range. A second signal already ends the wait. |
| Wait for three copies however few members are left | A network that is stopped peer by peer would take its baseline down to the last few, and need just those to start again. Under 53% of the members, only the very last copy waits. |
| Exit with an error when it leaves with last copies | The last peers of every orderly shutdown do. It logs a warning instead. |

**What failed.** An independent, model-run test found three faults in the first form.

- A peer waited for ever if the only member that could copy from it had a full disk. A vote now says so. `TestAStopWaitsForNoSuccessorThatIsFull`
- Holders that had resigned with full disks left at once, with the last copies. They now wait too. `TestAPeerThatHasResignedWaitsOnlyWithLastCopies`
- When all were signalled at once, those that had begun to wait took the silence for a cut, and stayed for 45 s. They now count the farewells that they have heard. `TestFarewellsTellAShutdownFromACut`

**Cost.** A stop can take as long as a copy, and a service manager's own limit must be lifted.
With a range of 103 MB on real processes, the seven stops took 0, 2, 33, 4, 554, 2 and 235 s. No post was lost, and no answer was flagged afterwards.

**What was left.** A peer that was cut off for 45 s while it waited took the network for stopped, and exited. [That is fixed](../disks/cut-ends-a-wait-with-last-copies.md).

**Tests.** `TestStoppingEveryHolderOfALargeRangeLosesNothing`, `TestKillingEveryHolderOfALargeRangeAsStatusAllowsLosesNothing` and `TestWhoWaitsForItsCopyToBeTakenOver`.
