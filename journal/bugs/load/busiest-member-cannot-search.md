# The busiest member's own search got no route

**Open. Found by** the audit of [a storm on 100,000 peers](../../measurements/climbing-to-full-size.md#the-last-runs), once. No fix has been tried, and no test shows it.

**How it showed.** With every fault healed, a search for an Arabic word with five spellings was flagged and empty. Its reader began 30 lookups within 5 ms, and none was answered in 1.25 s. The shards were healthy.

**Probable cause.** That reader had the highest upload of all 100,000 peers during the traffic, 977 kbit/s. If it was still that busy, as the replica of a flooded gate would be, its searches could not borrow. Thirty first contacts then waited for their own share of the upload.
The run kept no log of it, so this is an inference.
