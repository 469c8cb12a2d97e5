# Later pages through 64 lanes ran out of time in a healthy network

**Found by** [a hand-over schedule](../page/fourth-page-slows-long-lists.md). This fix was enough for members. Clients needed [two more](../../decisions/reading-beside-lanes.md), which end what is left below.

**How it showed.** A reader went through a term with 4, 16 and 64 rival lanes, in pages of 100 and with no pause. After four to six quick pages, the next ones took 1.75 s and were short and flagged. Their cursors still led to every post.

**Wrong guess.** We had blamed the two liars of that run. They make it worse, but it shows without them, and not with unlimited upload.

**Cause.** Such a page lies in nearly every lane, and takes about 120 kB of a member's upload, or 160 kB of a client's. The first pages borrowed that. Once the credit was gone, half of the budget went to repay it, which left a page 87 kB.

**Fix.** A later page that adds to a debt is answered once its own part is repaid, or at its deadline. Its reads are as quick as before.

| Flagged pages of a walk through about 1,400 posts, one run each | A member, two liars | A client | A client, two liars |
|---|--:|--:|--:|
| Before | 5 | 8 | 17 |
| No padding while upload is short | 5 | 7 | 24 |
| Lanes' routes remembered | 5 | 5 | 7 |
| No borrowing | 0 | 0 | 15 |
| No borrowing, and routes remembered | 0 | 0 | 0 |
| **Waiting for the repayment** | 0 | 2 | 3 |
| That, and routes remembered | 0 | 0 | 1 |

The deepest single searches need the credit, so it stays. Our trial of remembered routes never let one expire and had no way back from a stale one, and yet left a flag, so we did not keep it.

**Cost.** A page that was ready in 0.3 s can take 1.75 s, and keeps its place among the peer's searches meanwhile. What other searches borrow during its reads counts as its own.

**Left.** A client's page needs nearly all that the budget allows in its time, so some are still flagged: 16 and 17 on two other seeds beside liars. After 400 results from such pages, the rest of the walk is flagged too.
In 5 of 31 runs beside liars, that walk also gave up to 27 results too many. In the two that we looked into, they were deleted posts on one flagged page whose term was `missing`. We did not trace which read let them through.

**Tests.** `TestAMemberPagesThroughManyLanesWithNoFlag` fails without the fix. `TestAClientPagesThroughManyLanesWithNoFlag` is for the later two.
