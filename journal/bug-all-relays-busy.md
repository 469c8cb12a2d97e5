# A search is flagged when all of a new crowd's relays are busy

Not fixed.

**Found by** running `TestACrowdGetsTheNearestNamesFromRelays` on many seeds. It failed on 3 of 54.

**How it shows.** One search for people is flagged and empty after 1.15 s.

**Cause.** In the run that was traced, all nine relays refused as busy, the last after about 0.6 s. Contacts had shielded the replicas, and no relay is asked twice, so the reader waited for nothing.

**What failed.** Asking up to three busy relays once more. They refused again, and 4 of 130 seeds still failed. The reader saw a strained network, so the relays are probably short of upload.
