# A crowd's stream could miss beat after beat

**Found by** `TestACrowdOfFollowersHearsOfLatePostsAndDeletesBelowWhatRelaysHold`, which failed once in 19 runs. It then passed on 20 seeds, and failed on 2 of the next 30.

**How it showed.** One of 24 followers had not given a late post after 10 s, though it had told of the deletes that followed it.

**Cause.** A crowd reads its hints on a beat, whose length goes by the number of relays. At each turn the stream worked out the next beat anew, from its beginning and the latest count. But every head has another contact's count: in one run, followers had 12 to 25 within two seconds.
So the beat moved at each turn, and whether a turn was on it was a matter of chance. The mean was right, and the wait had no bound. The pages of a pass had the same fault.

The failing seeds passed once lines were printed, so the cause was found by reading, and then shown on a stage.

**Fix.** A stream counts the fractions of a beat as they pass, each at its own count. An outage adds 3 s at most, so a crowd does not read together when it ends.

**Cost.** None was seen. The crowd's test then passed on 60 seeds of 60.

**Test.** `TestACrowdLooksForAHintWithinItsLongestBeatWhateverTheContactsCount`.
