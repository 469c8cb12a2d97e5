# Surges and long lists crashed a run on several machines

From the list of known issues.

**How it showed.** `murmur-lab run calm --hosts a,b --set long-lists=1` ended with `index out of range` while it prepared, and so did any surge.

**Cause.** With a busy term, `placeHostile` listed the peers around its home, even if no hostile replica or relay was to be placed. It took their numbers in the whole network as indexes into its own machine's peers.

**Fix.** It returns at once if there is nobody to place. A run that does ask for such peers was already refused with `--hosts`.

**Checked** on two processes, with a surge, and with a long list under `comb`. Both kept the promises.

**Test.** `TestMachinesCheckTheirOwnAnswersAndReportAsOne` now has a long list, and crashed with it before.
