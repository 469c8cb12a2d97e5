# A mover left its seat on a stale word, and a death then split the network

**Found by** CI, when a change of timing moved the failure of `TestADeathWhileThreeOfFiveChangeSubnetsLeavesNoFlag` to seed 1. It failed on 3 of 40 seeds at ebb0a337, and on 3 of 40 with that change.

**How it showed.** Three of five members changed subnets, and a fourth died 20 s later. The other four stayed split, with every answer flagged, until the dead one came back.

**Cause.** A mover leaves its seat only if its neighbours say that they can spare one, which among five means that none is empty. It then waits some seconds, so that they can check its new address.
All three failures that we read went alike. During that wait the neighbours evicted another mover, whom they had not found yet, and 2.3 s later the first left all the same.
Two seats of five were now empty, and the death came before both were dropped. Only a whole member can drop a seat.

**Fix.** The mover applies the neighbours' rule to its own baseline at the moment of leaving (`mayMove`). It had seen that eviction too.

**Test.** That test, which fails on seeds 1, 24 and 36 without the fix. With it the case passes on 120 seeds of 120. No test forces the order on every seed.

**Cost.** Such a mover waits until the empty seat is dropped. We have not measured that.

**What is left.** An eviction can still come just after a mover has left. And `TestANetworkComesBackAfterRoutersRestartWithNewAddresses` fails on one seed of 60, the fifth, with or without this fix: among nine members, not all four movers come to be reachable. That was [a rest](former-member-rests-behind-an-open-port.md).
