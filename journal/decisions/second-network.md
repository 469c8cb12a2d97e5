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

## A mark of loss

Reporting was not enough: two newcomers made the second network whole, and its answers then lacked the first one's posts with no flag.
Flagging had been rejected because a stranger could flag a true network, with no way out. A dated mark of loss has one, and holds up no write.

**Decision.** If two addresses of other networks call an open founder in its first ten minutes, or before it has three members, it marks all that is older than its founding as lost.
It tells the members that have joined already. Each heeds only the peer that it joined, and only while it is new itself, and passes the word on. Later members inherit the mark with their ranges. `murmur accept-loss` ends the flags.

| Rejected | Why |
|---|---|
| A one-off command to found, and an error for an empty folder without `--join` | `murmur node` on an empty folder must found a network. |
| A note outside the folder | A new disk loses that too, and the folder is to be all of a peer's state. |
| A network id that follows from the address, so that the founder comes back to its own | Unrelated networks at one private address would mix, and an empty disk would claim the whole history. |
| Turning newcomers away once called | They can come before the calls, which are minutes apart after a long absence. |
| One caller | A network that has saved a post has two more members. A single stray peer should flag nothing. |

**Measured,** in virtual time with four old members, the mark came 11 s after the founding, and after 28 or 80 s if the founder had been down for 20 minutes. The 11 s are mostly the 5 s between a founder's hellos to callers.
Newcomers that come sooner answer with no flag until then.
One caller could take two hellos in a row, and the mark then came too late for the test of newcomers at 3 of 24 seeds. Now the caller that has just answered is passed over, and 60 of 60 pass.

**Cost.** A stranger with two sockets, who knows a founder's address in its first ten minutes, makes its operators accept a loss that never was. So does founding anew at the address of a network that still runs. On a public network it [now takes two subnets](../bugs/hostile-peers/two-sockets-flag-a-new-network.md).

**Restarts.** At first only the run that made the peer watched for calls, so a founder that was stopped after 2 s and started as a service marked nothing.
Now the store says that a peer is new, with whom it joined and what it has marked, until one run has lasted ten minutes and there are three members.
Ten minutes by the calendar would miss a founder that is started again the next day. The stored date keeps a restart from undoing `accept-loss`.

**The date.** The first network goes on saving, and no fixed date covers that. Moving the mark with each call would let any stranger undo an acceptance for ever.
So pages name the present as its date until it is accepted, with no call needed and nothing stored anew. Lanes go by the founding, or they would save nothing meanwhile. Full pages are then flagged too, and relays serve none.
At first an accepted mark kept that sign, so any later loss of the range moved with the present too. A sum of two marks now drops it.

**Left.** A closed founder cannot check who calls, and marks nothing. Its old invitations are refused, so nobody joins it unawares.

**Tests.** `TestAFoundersMarkCoversWhatTheFirstNetworkSavesLater` and `TestNewcomersToAFoundersSecondNetworkFlagTheirAnswers`.

## Looked at again

The first whole answers before any old member calls are still open. These ideas were rejected by reasoning.

| Idea | Why not |
|---|---|
| Keep the network's id outside the folder, and refuse to found over it, or mark a loss | Deleting a trial's folder and starting again leaves the same note and the same command. Every second trial would be refused or flagged. A new machine or container has no note anyway. |
| Heed late calls that show the old founder's signed record for this address | A stranger can found a network whose founder names any address. One could then flag a network of any age. |
| Heed late calls on the operator's word | An operator who has read `other_network` can already do better, and join the first network. |

Two more were then built, and not kept. Each ran on one seed.

| Attempt | Result |
|---|---|
| The founder flags its own pages for ten minutes after its third member has come | The answers were still whole, with two newcomers and with five. |
| Every founder marks a loss at once, without waiting for calls | No wrong answer. But every true network is then marked too, and `TestANetworkOnOnePrivateAddressSaves` and `TestCallsFromAnotherNetworkDoNotStopATrueFounder` failed. |

Until an old member calls, a true founder has the same command, folder and packets. So whatever flags the second network flags every new one.
