# Two of three peers that change their addresses together stop the network

In e1afeaa too. [The entry on changing addresses](../../decisions/addresses-that-change.md) has the fix. **Found by** an independent, model-run test of moves.

**How it shows.** Two of three running peers get new addresses within 2 s. The third stays cut off, answers are flagged and posts wait, still after 320 s. With 8 s between the two, all go on.
In public networks of five in which three changed their subnets, 3 of 4 runs stuck when one then died. When all then restarted, 2 of 4 stuck, and none of 4 before every new address was doubted.

**Cause,** by reading. A new address takes two witnesses, and each mover reaches only one peer.

The finder's script showed it on real processes.
