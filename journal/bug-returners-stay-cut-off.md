# Two peers that returned to a small network of new machines stayed cut off

**Found by** an independent, model-run test of the fixes to replicas.

**How it showed.** Two of eight peers were off, or ran with `--client-only`, while seven new machines replaced the other six. The two then started together as storing peers.
They stayed `cut_off` and stored nothing, though every member answered. No answer was wrong, and searches and posts went on.
The last release did so in one of three runs if they had been off, and in none if they had been clients: a client now [keeps its baseline](bug-all-unreachable-kills-network.md), as if it were off.

**Cause.** Their own baseline has two of eight left. The others seat them again before they learn that they were dropped, so nobody refuses them.
That left `leftBehind`, which let a peer borrow once nine in ten of its voters were ahead of it. Each counted the other as not ahead, and seven of eight is too few.

**Fix.** A peer that cannot hear a whole share of its own baseline borrows once most of its voters are whole. Most of its voters could already make it borrow, by refusing it.
Split lenders still need nine in ten, because each borrower costs their side a vote.

**Why that is safe.** Silent voters were never counted, so the old rule did the same whenever the other returner's vote was lost. The model now has borrowers too.
There a bloc may give up its baseline at any time and for any reason, so it covers every rule for when to borrow. It fails if a borrower goes by its own baseline, or enrols before that is like its lenders'.
With any one of the four blocs as the borrower it also held through three cuts, at about two million states each. No failure was found without the rule that returners make no side, so that has no mutant.

**Tests.** `TestPeersThatReturnTogetherToNewMachinesBorrow`, `TestTwoReturnersToNewMachinesStoreAgain`.
