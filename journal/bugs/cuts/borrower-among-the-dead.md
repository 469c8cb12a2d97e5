# A survivor that borrowed its standing never got rid of the dead

**Found by** repeated runs of `TestSurvivorsWhoseDaysEndApartAgree`, which failed 4 times in 405 with three survivors.

**How it showed.** Most of a network is lost, and the survivors' days end apart. The first to start over become whole, and the last borrows from them.
It was then `cut off` several times a minute, each time with a new break, and ten minutes later its table still held dead members. Its own day never ended, since a borrowed level renews it.

**Causes.**

1. With most of its table silent, no census of the borrower is decided early, so each took two slow passes, 7 s. A borrowed level has only the 11 to 17 s that its lenders have left, from the start of the census.
   So it often ran out before the next census had ended. Each lapse also closed the inquiries into the dead, which for a borrower take over 18 s.
2. The others have forgotten the dead and never vote on them. One vote is enough only once two partners are seen to lack the member, and partners are drawn from the member's own band.
   A band with fewer than two living members never got there.

**Wrong guess.** That the lapses were the whole cause. With only those fixed, the test still failed once in 303 runs, and on about half of 66 other seeds (`-seed`). Each lapse had brought a merge with the lenders, which hid the second cause.

**Fix.** A borrower whose first pass already keeps it whole makes the second a short one. The same votes would have given that level to a peer that is cut off, in two short passes, so the model needs no change.
A borrower whose voters are mostly silent merges its near view with up to four whole lenders after each census.

**Cost.** Those merges, for as long as most of its table is silent.

**Test.** `TestASurvivorThatBorrowsAmongTheDeadKeepsItsStandingAndEvictsThem`. It fails without either half of the fix. It and the test above then passed on 61 seeds of 61.
