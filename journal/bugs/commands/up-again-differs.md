# A kept network needed its rules again, and repeated or lacked its samples

**Found by** an independent, model-run test of earlier tests' leads, and one of the clients.

**How it showed.** A second `up --dir` failed without the first's `--rate`. With other `--peers` it published samples again, and after an early Ctrl-C it never published the rest.

**Cause.** The defaults of the rules were passed on as if they had been given. A sample member was taken to be done if its identity was on a peer whose number moves with `--peers`.

**Fix.** A kept network gets only the rules that were given. The folder notes the samples' date while they are published, and then that they are done. The same date makes the same posts, so a later run can finish them.

**Test.** `TestAKeptNetworkHasItsRulesItsSamplesOnceAndNoDeletedText`.
