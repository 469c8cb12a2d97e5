# Two peers that return to a small network of new machines stay cut off

**Found by** an independent, model-run test of the fixes to replicas. **Still open.**

**How it showed.** Two of eight peers were off, or ran with `--client-only`, while seven new machines replaced the other six. The two then started together as storing peers.
They stayed `cut_off` and stored nothing, though every member answered. No answer was wrong, and searches and posts went on.
The last release did so in one of three runs if they had been off, and in none if they had been clients: a client now [keeps its baseline](bug-all-unreachable-kills-network.md), as if it were off.

**Cause.** Their own baseline has two of eight left. The others seat them again before they learn that they were dropped, so nobody refuses them.
That leaves `leftBehind`, which lets a peer borrow once nine in ten of its voters are ahead of it. Each counts the other as not ahead, and seven of eight is too few.
With ten new machines the bug does not show, as processes or in virtual time. In virtual time it ends with the day.

**Why it is not fixed.** Leaving such voters out, or allowing for two, makes a cut-off peer whole more easily, and the model has no borrowers to check that with.
Letting a client forget its baseline would bring back a worse bug: a network whose members all stop storing could not come back. Neither was built.

**Test.** `TestKnownBugTwoReturnersToNewMachinesStayCutOff` is expected to fail.
