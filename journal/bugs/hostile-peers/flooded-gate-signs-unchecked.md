# Two members of a flooded gate lift the rate

**Open. Found by** reading, while [a gate's checks](../load/busy-gates-never-post.md) were given a share of their own. It is as old as checked admissions.

**How it shows.** Two of a gate's five replicas are hostile. Three accomplices send each honest one 200 checked claims a second. A modified client then claims each slot for three posts, one at each honest replica.
At a rate of 4, it got 12, 10, 12 and 8 posts in, on four seeds. Without the flood it gets 4.

**Cause.** A replica signs a checked claim unless a fellow shows a rival within 400 ms, since two fellows may have crashed. The flood keeps its calls waiting for upload for that long, and one that has never left counts as silence.
[The decision](../../decisions/admission.md) knew that whoever keeps the honest replicas from hearing each other gets three times the rate. A flood of requests is enough for that.

**Tried.** A replica refuses if any of its calls has not left. The client then got no more than the rate, in five tries on each of four seeds.
We did not keep it, for two reasons that come from reading:

- In the storm on 400,000 peers every gate is flooded so. A writer that has once had only three signatures asks for checked ones from then on, and would be refused for as long as the flood lasts. That trades this promise for stuck writes.
- A call that leaves just in time, or that a busy fellow ignores, is silence too.

**What it would take.** Checks would have to be rationed by sender, so that a replica takes on only those that it can send at once, and answers its fellows' checks before any claim. A writer that is refused would go back to asking for four plain signatures.

**Test.** `TestKnownBugTwoMembersOfAFloodedGateLiftTheRate` is expected to fail.
