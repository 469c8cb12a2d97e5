# Three quick restarts at new addresses left every peer cut off

**Found by** an independent, model-run test of [the fix for copies](../disks/copy-at-a-new-address.md), which had widened an older hole.

**How it showed.** Three peers were restarted in turn at new ports, under a second apart, each with a seed that ran. All stayed cut off.

**Cause.** The second reached the third at its old address, so it never greeted its seed. When the third had moved too, it looked for the others only through greeted seeds and listed addresses.
It had the first as a contact, and never asked that one.

**Fix.** A peer that seeks movers also asks the contacts that are no voters at their addresses.

**Cost.** Up to 16 more small calls a round, while a peer is not whole or forwards calls.

**Test.** `TestThreeRestartAtNewAddressesInQuickTurns`, which failed in 20 of 20 runs before. The script that showed it passed six times.
