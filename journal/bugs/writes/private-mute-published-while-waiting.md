# A later mute was published by a command that was still waiting

**Found by** an independent, model-run trial of public reports.

**How it showed.** While `mute-list publish` waited for the rate, its user muted a neighbour. The command published that key too.

**Cause.** After each 429 it made a new request, which read the mutes anew.

**Fix.** The keys are fixed when [a change](withdrawn-mutes-stay-public.md) begins, and the command repeats that change. The peer keeps it in memory only, so after a restart the command fails, and publishes nothing that its user has not seen.

**Test.** `TestAChangeThatWaitsForTheRateKeepsToItsKeys`.
