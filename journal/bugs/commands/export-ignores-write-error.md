# `identity export` succeeded when the secret could not be written

Found by an independent, model-run test of the clients.

**How it showed.** With the target disk full the command wrote nothing and exited 0, so a script went on to remove the only copy of the secret.

**Cause.** Output for people was printed without a look at errors.

**Fix.** Standard output keeps its first error, and any command fails with it. A live search ends at the first post that it cannot print.

**Test.** `TestOutputThatCannotBeWrittenFailsTheCommand`.
