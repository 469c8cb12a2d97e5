# A replica's scan had no bound in work

Found by an independent, model-run test of crashes, hangs and guards.

**How it showed.** 240 valid posts of 485 × U+FDFA, which folds to eighteen characters, made one search for six phrases take 6.5 to 8.3 s. After five such searches a bystander's searches for another word were partial or late for 25 s.

**Cause.** The scan counted records, not work, and ignored its context. It ran on after its caller had gone, and a peer that was itself a replica waited for it past the deadline.

**Fix.**

- The matcher reports its work (`text.Work`), and a page ends once that passes a bound. It raises its floor, as it does for its other bounds, so the reader goes on from there or flags the answer.
- The scan looks at its context after each record. A remote reader's leaving is not signalled, so a read that has waited 2 s is dropped.
- A read that needs over a 32nd of the bound starts again when it has the replica's one turn. Without that, many bounded scans would still add up.
- The ranking of people has the same bound. A page that passes over farther names is never cut short afterwards, since a reader takes a short page to hold every match of its span.

**A wrong guess.** We first estimated the work from a post's folded length, before matching it. That was good to 3 to 45 ns a unit for short queries, but plain ASCII can be dear too:
240 times "a" against a phrase of 240 times "a" took 1.7 ms, or 3,400 ns a unit. So the comparisons are counted. A bound in time would have needed neither, but it would cut pages differently on each replica, and not at all in virtual time.

**Cost.** A search through such posts takes a round trip for each fifty, and may end `partial` with a cursor. A scan over the quick allowance repeats that much work, about 2 ms. Storing such a post is as dear as before.

**Tests.** `internal/replica/effort_test.go`, and `TestASearchGetsPastPostsThatAreDearToMatch` in `internal/node`.
