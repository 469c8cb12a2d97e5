# Joining a real network by 127.0.0.1 lifted the upload limit

Found by an independent, model-run test of the operator's tools.

**How it showed.** A second peer on a machine joined through the first by its loopback address. With default flags it sent 5,700 kbit/s to other machines.

**Cause.** A loopback seed was taken for a loopback network, but the joiner goes on at the members' addresses.

**Fix.** Such a peer is free of its budget only until its first datagram to any other address. A seed's welcome does not say where the members are, so this cannot be settled at the start.

**Test.** `TestTheBudgetBeginsWithTheFirstDatagramBeyondLoopback`.
