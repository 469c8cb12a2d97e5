# Many renames keep replicas' outboxes full for minutes

Still open, not tried, and in e1afeaa too. **Found by** an independent, model-run test of recorded runs.

**How it shows.** Ten identities rename themselves every 3 s for 135 s, among seven peers. The storing peers then hold hundreds of writes, and two still had some after 146 s. No answer was wrong, and the authors' own writes were saved within 25 s.
Changes of the bio alone leave nothing after 5 s.

**Cause,** inferred and not traced. Replicas deliver each rename to its former names as a duty. Each peer clears about two a second.

**Expected to fail.** `TestKnownBugManyRenamesKeepReplicasOutboxesFull`.
