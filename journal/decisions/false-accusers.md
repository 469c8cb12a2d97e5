# Neighbours that call a running member silent

**Problem.** The storm's route liars sign votes against their eight nearest members every 5 s. That is one message a victim for them, and far more for everybody else:

- The victim answers any vote with a new record, and greets twenty neighbours. Every table within 64 ranks fetches and checks that record.
- Where three accomplices lie within 24 ranks, the victim also takes itself for evicted, and calls the roll.
- There a stall of 1.5 s was an eviction, since three votes and one missed probe were enough. Two storms of 400 peers had 38 of those, one peer's four times in 50 s. Neighbours that distrusted the pusher kept the member, so sets flapped and leases lapsed.

**Change.** A member remembers for ten minutes whose votes it has found false by its own evidence. It ignores pushes that have no other votes, and such votes evict only once it has waited the full 9 s itself.

| Option | Verdict |
|---|---|
| Distrust the pusher | A link that fails one way makes an honest neighbour vote too, and distrust also ends pulls from it for an hour. |
| A ration of accusations for each pusher | A cut needs twenty at once, and liars would use them as they came due. |
| Refute only complete sets of votes | It leaves the third of liars that have two accomplices nearby. |
| Always wait 9 s oneself | Neighbours that do not poll the sleeper begin to probe at the first vote, so every nap would reach them 7 s later. |
| Never count discredited votes | Among four members one such voter would block every eviction. |

The figures are in [naps from sums](naps-from-sums.md#figures).
