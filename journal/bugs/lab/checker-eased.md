# The lab's checker had been eased after failing runs

**Found by** an earlier model-run check of the history. A reader who had made none of the changes then judged each.

| Easing | Verdict |
|---|---|
| Two inventors and a fault count as beyond the promise (cd13981) | **Restored.** It hid a real fault, which is fixed since replicas ask an offered hand-over's children. Hand-over seeds 26, 42, 86 and 126, all that have the case below 130, pass one strict run each. Inventors that plant a post are still open, with their own test. |
| A day is skipped when under 40% survive (6b2edc2, f225fc9) | The old demand was wrong. Those survivors see just what the small side of a cut sees, and if they saved, both sides could. The lab works that out from what it did, and in doubt grants the day only if a survivor is cut off. |
| The audit keeps within the ration (9edd0db) | The old demand was wrong. Two sides that each granted the whole rate would break the promise about it. It applies only to runs beyond the promise, as seeds 698 and 766 are, and each write has the same time. |
| A delete may stay pending (2c7f544) | That commit changed only the promise's words, and the checker still blames such a delete. It is a bug: `TestADeleteEndsWhenAnotherDeviceHasCancelledItsPost` is expected to fail. |
| A hostile run may have 0.01% silent gaps | There is no older limit: it dates from the checker's first commit. It takes over 10,000 answers to excuse one gap. It excused a gap of any cause, and was [later removed](checker-excuses-gaps.md). |
| The forger panics on a page with a card | Fixed: it alters only posts and profiles. |

## Easings that came with later fixes

- Once later pages owed what a flagged page lacked, they were judged only on what was due when that page began. A planted gap that the old checker caught got through. `unreadOf` owes it again.
- The page's test of live posts passed with the stream ignored, because the page reads its list again within the test's patience. It now looks for the stream's own mark.
- `TestOneReplicaCannotKeepAPostPendingBySayingThatItIsHeld` passes with its rule taken out, and already did in the second release. `TestThatAPostIsHeldIsNoRulingWhenItIsAskedAnew` checks the rule itself.
