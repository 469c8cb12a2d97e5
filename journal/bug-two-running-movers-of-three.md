# Two of three peers that change their addresses together stop the network

Still open, not traced, and in e1afeaa too. **Found by** an independent, model-run test of moves.

**How it shows.** Two of three running peers get new addresses within 2 s. The third stays cut off, answers are flagged and posts wait, for the 90 s that were watched. With 8 s between the two, all go on.

No test shows it. The tester's script did, on real processes.
