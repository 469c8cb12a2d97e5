# Followers of a long list stopped hiding keys that stayed on it

**Found by** an independent, model-run test of the clients.

**How it showed.** While a change of a list of 4,000 keys waited for the rate, a follower hid about 320 too few.

**Cause.** The follower cut the keys at 4,096 before it took out repeats, and during a change many are in two parts.

**Fix.** The cut is gone. The bound on the parts that are read, which has room for a list and its successor, bounds the keys too.

**Cost.** A hostile publisher's list can take about 300 KB of a follower's book, in place of 130.

**Test.** `TestRepeatedKeysPushNoOthersOffAList`.
