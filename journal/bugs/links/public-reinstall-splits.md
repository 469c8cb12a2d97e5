# Each reinstall on a public network left a dead seat

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Three of six machines were wiped in turn and rejoined from their own subnets. The baseline grew to nine, and the network was split for a day with all six running.

**Cause.** A motion named a place, and on a public network the new key has the old one's. Voters saw a live member there, and so never agreed that it had left. They also agreed to seat one key because another was there.

**Fix.** A motion about a place that several listed keys share names 14 bits of the key too. It takes the one unused kind of motion. Seats that are already dead are dropped in the same way.

**Not taken.** Handing the old key's seat to the new one. Both may be running, on two sides of a cut.

**Cost.** Older peers dissent from such motions, so they pass only once 72% are upgraded. One pair of keys in 16,384 is still confused.

**Test.** `TestAKeyIsDroppedThoughAnotherHasTakenItsPlace`.
