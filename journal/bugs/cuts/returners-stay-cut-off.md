# Two peers that returned to a small network of new machines stayed cut off

**Found by** an independent, model-run test of the fixes to replicas.

**How it showed.** Two of eight peers were off, or ran with `--client-only`, while seven new machines replaced the other six. The two then started together as storing peers.
They stayed `cut_off` and stored nothing, though every member answered. No answer was wrong, and searches and posts went on.
The last release did so in one of three runs if they had been off, and in none if they had been clients: a client now [keeps its baseline](../links/all-unreachable-kills-network.md), as if it were off.

**Cause.** Their own baseline has two of eight left. The others seat them again before they learn that they were dropped, so nobody refuses them.
That left `leftBehind`, which let a peer borrow once nine in ten of its voters were ahead of it. Each counted the other as not ahead, and seven of eight is too few.

**Fix.** A peer that cannot hear a whole share of its own baseline borrows once most of its voters are whole. Most of its voters could already make it borrow, by refusing it.
Split lenders still need nine in ten, because each borrower costs their side a vote.

**Why that is safe.** Silent voters were never counted, so the old rule did the same whenever the other returner's vote was lost. The model now has borrowers too.
There a bloc may borrow whenever it reaches one with a better level, which allows more than this rule does. That holds through three cuts, and for other weights also with all four blocs borrowing (2.9 million states).

**Wrong guess.** That it is safe to borrow at any time. A borrower forgets its strikes, so two blocs that borrow for no reason can make a side with one that the rest have dropped. That is the mutant `BETTER_LENDER`.

**A lead that the model gave.** With `-DWEIGHTS=25472899 -DNEWCOMERS=8 -DBORROWERS=7` it fails. A bloc of 47% borrows, helps another to seat a crowd that doubles the network, and is then cut off with an evicted bloc. Borrowers do not say
how many they list, so that bloc is whole beside a split side. The new rule does not open this, since that borrower is not short. `TestKnownBugReturnersHideThatTheNetworkHasDoubled` takes those steps with the code's own states.
It has not been shown on real peers, whose tables would learn of the crowd from the borrowers within a round, and where the evicted bloc should have a break that no roll call ends.
The model holds if returning borrowers say how many they list. That is not in the code: their lists are stale, and three such among seven new peers could keep their own lenders from being whole.

**Tests.** `TestPeersThatReturnTogetherToNewMachinesBorrow`, `TestTwoReturnersToNewMachinesStoreAgain`.
