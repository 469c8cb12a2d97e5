# A flooded link went unnoticed, or was measured at a quarter of its speed

**Found by** repeating `TestAnswersStopFloodingAThinLinkUntilItWidens`. It failed on 6 seeds of 90, three in each way.

**Unnoticed.** Only the peer's own requests raised a doubt. They are few and small, and on a link of 500 kbit/s too few of them were lost.
Replies that callers ask for again now raise one too. They are counted apart, since any caller can feign or hide their loss. They prompt a measurement and never lower the budget.

**A quarter.** Pairs left every 400 ms, and the readers asked every 100. A trace showed rounds in which all eight pairs passed, and rounds at the same or a lower budget in which none did. The budget halved until it settled at its floor.
The pause between pairs is now random, with the same mean.

**Cost.** Callers on lossy links can make a peer on a wide one measure it: 5 kB, at most once a minute.

**Left.** The test, unchanged, fails on 1 seed of 120, the 26th. Five rounds in a row got no answer through the full link, which looks like a cut, and so the budget stayed.
Lost replies could tell the two apart. That was rejected on paper: a cut in one direction would then take a sound peer's budget to its floor.

**Since.** After [a later fix](../hostile-peers/thin-member-floods-and-keeps-its-posts.md) of the gauge, the unchanged test passes seeds 1 to 900. So we have taken it off the known issues. We did not trace which change ended that failure.
