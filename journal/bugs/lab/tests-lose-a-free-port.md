# Two tests could lose the port that they had picked

- **Found by** a model-run repetition of every test: `TestSocketsJoinSeparateNetworks` failed once in 661 runs with "address already in use".
- **Cause.** The test picked each machine's port by binding and closing a socket, and bound it again later. In between, the system could give the port to the test's next pick or to another program. The log does not say which it was. `TestASlowMachineIsAwaitedAndADeadOneIsNot` did the same. The product was not at fault.
- **Fix.** Both hold each port until the call that binds it. No assertion has changed. Another program can still take a port within those microseconds.
- **Test.** The first then passed 20,000 runs and the second 30.
