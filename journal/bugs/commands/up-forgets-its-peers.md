# `murmur up --dir` forgot how many peers its network had

Found by an independent, model-run test of the operator's tools.

**How it showed.** A network of 30 was started again without `--peers`. Twenty started, after 88 s, and their answers were partial.

**Cause.** The flag's default was passed on as if it had been given.

**Fix.** It defaults to the folders that are there. Asking for fewer is still allowed, since a few can be spared, and the command says what it risks.

**Test.** `TestAKeptNetworkStartsWithAsManyPeersAsItHad`.
