# Under load, a backlog outlasts the faults that began it

Still open. **Found by** the project's own documents.

**How it shows.** On 30 peers at 13 times the rates and a quarter of the upload, 500 to 700 writes are pending over a minute after the last kill or cut. The run keeps its promises without the faults, and with them at twice the rates.

**Cause.** On 200 peers a model-run check found four loops that keep busy replicas busy: retries, appeals, polls that grow while they are refused, and duties that every holder repeats. The small run has the same symptom, and was not traced.

**Fix.** None is in. Prototypes for all four drained a packed run, but not the run of processes.

**Expected to fail.** `TestKnownBugABacklogOutlastsItsFaultsUnderLoad`.
