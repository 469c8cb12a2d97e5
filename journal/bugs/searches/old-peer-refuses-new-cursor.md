# A peer of the second release refuses the cursor of a flagged page

**Found by** an independent, model-run test of upgrades.

**How it showed.** During an upgrade, a client took the `next` of a flagged page from an upgraded peer to an older one, and got a 400.

**Cause.** Such a cursor also [names what its page lacked](flagged-cursor-skips.md), in a form that e1afeaa does not know.

**Not changed.** A cursor that e1afeaa took would make it skip those posts. The refusal ends with the upgrade, and the changelog gives the step.
