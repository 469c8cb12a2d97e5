# A founder that has lost its folder

**Problem.** A founder's command has no `--join`. Run again on an empty folder, it founded a second network at the address that everyone gives to newcomers.
Three of those then got whole, empty answers for the community's posts. The old members kept calling it, and it dropped their packets as junk.

Those calls are the only evidence, and anyone can make such calls: it takes a network of one's own, and the founder's address.

| Option | Verdict |
|---|---|
| Listen for some seconds before founding, and refuse if called | A stranger could keep a true founder from starting. It also slows every founding, and members that have dropped the founder call only every few minutes. |
| Join the callers' network | A stranger could capture a true founder, and all who join it. |
| Flag answers, or turn joiners away, while called | A stranger could do that to a true network. |
| Demand a flag for founding | The old command would have the flag too. |
| **Report it** | Chosen. A stranger gains a line in the status and one in the log. |

A founder that cannot read a call sends the caller one hello, as for another wire version: at most one in 5 s, and no more bytes than the call has earned.
The welcome repeats a random id, so a forged source address shows nothing. If it names other rules, the status says `other_network` for an hour.
The advice is to join a member that the operator knows, and not the caller.

**What no design can notice.** If no old member ever calls, the founder has the same command, folder and packets as a true one.

**Tests.** `TestAFounderThatHasLostItsFolderSaysThatTheOldMembersCall` and `TestCallsFromAnotherNetworkDoNotStopATrueFounder`.
