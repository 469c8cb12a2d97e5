# Going back to the second release ran cancelled purges

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A folder of this release was started once with e1afeaa, as when an upgrade is rolled back. It deleted the member's posts at once, for a purge that had been cancelled or had ended.

**Cause.** Such orders are now kept, with a stage. e1afeaa runs every order that it finds, and the store's version had not been raised, because every change was an added field.

**Fix.** The store is at version 3, so e1afeaa refuses it and changes nothing.

**Rejected.** Keeping finished orders under another key. The older program would still misread the other added fields: it would run deletes that wait for confirmation, and purges whose date is in doubt, which cover all time.

**Cost.** An upgrade cannot be rolled back.

**Test.** `TestAnOlderFormatOpensAndIsRaisedByTheFirstWrite`, which failed for version 2 before.
