# Four small faults of export, restore, status and metrics

Found by an independent, model-run test of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `identity export` on a peer with no `default` printed a new, worthless secret. | The API makes that identity on first use. | The command asks first whether it exists. The route is as it was, since programs rely on it. | `TestExportMakesNoIdentity` |
| A store restored from a zip stayed readable by all. | Its mode was set only when it was made. | It is set at each start, for the log too. | `TestARestoredStoreIsMadePrivateAgain` |
| `/metrics` gave 503 on a peer that had not joined. | Only the status was served then. | Both are. | `TestMetricsNameAPeerThatHasNotJoined` |
| `status` spoke of "own writes" that `pending` did not list. | The count includes what a replica delivers for others. | It says so. The count stays, since an operator should wait for those too. | none |
