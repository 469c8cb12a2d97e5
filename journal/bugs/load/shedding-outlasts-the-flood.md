# Searches were shed 14 s after a flood had ended

**Fixed** for all but the deepest floods. **Found by** `TestANetworkKeepsItsPaceAtThreeTimesItsSearchesAndRecovers`, whose seed 1 failed after an unrelated change had shifted its random draws. It had passed on the 20 seeds that we then tried without that change.

**How it showed.** Two answers were flagged in a network at half of its capacity, 10 to 15 s after a flood.

**Cause.** A peer sheds by the excess's mean over 48 s, since [a shorter memory swings](../../decisions/shedding-together.md). In a rerun with a log, one peer's mean was 3.5 as the flood ended.
14 s later it was 2.6, which allows 4.6 searches a second, and the peer was asked for 5. It saw no excess at all.

**Fix.** The memory is for a calm that shedding itself has made. A peer whose bucket has filled again holds nothing back, so if it then sees no excess, it forgets the mean (`turnstile/shedder.go`).

**Test.** `TestACalmThatSheddingHadNoPartInEndsIt` had 17 of 50 searches shed before. The network's test passes on seeds 1 to 24, unchanged.

**Left.** At the highest mean a peer may begin 1.3 searches a second. One that goes on asking for more never fills its bucket, and sheds for up to a minute as before.
A flood that returns within that minute now finds no memory of the last. That was not measured, and nothing was run on processes.
