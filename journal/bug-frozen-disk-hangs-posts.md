# A frozen disk hung every post, and status said only `catching_up`

**Found by** an independent, model-run test of the clients, from the code.

**How it showed.** With a sync that did not return, each publish waited for it, and status advised waiting.

**Cause.** Nothing looked at how long a commit had been under way.

**Fix.** After 10 s status says `disk_stalled`, and a new post, delete or profile gets a 503 before anything of it is kept or sent.
A second independent, model-run test found three requests that waited before that check: a profile behind an earlier one, an app's first write, and a receipt that had to note a delete. They are refused too.

**What is left.** A write that came before then waits for the disk, since it may or may not be on it and no reply would be true. So do purges, changes of identities, and an import's posts, which are first noted.

**Test.** `TestAFrozenDiskIsNamedAndRefusesNewPosts` and `TestAFrozenDiskRefusesWhatWouldWaitBehindAnEarlierWrite`.
