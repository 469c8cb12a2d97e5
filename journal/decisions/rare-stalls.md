# Four rare stalls

Four tests failed now and then, and had been marked as known bugs. Each was run over many replaying seeds, and a failing one again with its peers' logs.
Lines that print more change a seed's course, unless they go through the logger.

| Test | Cause | Fix | Failures before; after |
|---|---|---|--:|
| `TestANetworkComesBackAfterAllResigned` | The network was up. One peer still reported a full disk, since only its next stored entry cleared that, and none came. | The mark holds only while the store still has no room. | 3 of 120; 0 of 150 |
| `TestSidesThatGaveEachOtherUpMeetWhenTheCutHeals` | A peer asked for its voters' words only while most drew attention to them, which lasts a minute after they have retired the dead. Four stragglers missed that, and their longer lists cost the other eight their standing. | A peer that is cut off and has its operator's word asks by itself. | 4 of 18; 0 of 24 |
| `TestARestartWhileThreeOfFiveChangeSubnetsLeavesNoFlag` | Two movers were whole, so they told nobody their new addresses. They could not take those until the other two were whole, who lacked their votes. | A peer whose move must wait asks around in each round, which shows where it is. | 6 of 200; 0 of 170 |
| `TestReplicasWithSlowDisksKeepTheirLeases` | A poll that waited for a sync past the next beat skipped that beat. Two syncs of 1.8 s after the late poll then outlasted the lease. | The pause counts from the beat in which the poll began. | 4 of 100; 0 of 200 |

A story for the stragglers in `internal/standing` passed without the fix too, and was left out.
