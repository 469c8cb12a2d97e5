# Holders that were restarted in a cut stopped with the last copies

**Found by** a model-run reading of [an earlier fix](../disks/cut-ends-a-wait-with-last-copies.md).

**How it showed.** A range's five replicas were cut off together, restarted and stopped. All had exited after 2.5 s. Without the restart they wait for the cut's end.

**Cause.** A peer that is cut off goes by the copies that its fellows last reported, and keeps those reports in memory.

**Fix.** Where it has had no lease since its start, it goes by the holders of its sets, which are on disk.

**Cost.** If a minority of a stopped network is started and stopped again, a peer may wait for a second signal, as it does after most have crashed.

**Left.** A lone peer that reaches nobody takes its silent fellows to run on, and exits even if all are dead, though [now with an error](../../decisions/failing-a-stop.md). It hears the same in both cases: `TestAPeerThatReachesNobodyFailsItsStop` and `TestAPeerThatIsCutOffWithNoLastCopyStopsAtOnce`.
A last holder that was stopped at its start within reach of the others did hand its post on, in one run.

**Test.** `TestHoldersThatAreRestartedAndStoppedDuringACutWaitForItsEnd` fails without the fix.
