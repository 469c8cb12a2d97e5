# Measuring what a small network hides

The estimate that this entry weighs has been replaced by [a benchmark](lab-tail.md). The ladder stays, and so does the model of matches.

**Problem.** No run had lists as long as those of 150 million posts. On a ladder of long lists, every search through a million postings was flagged at 4aacf34, and 65% of those through 300,000.
The storm's p99 showed none of it.

| Option | Verdict |
|---|---|
| Load the full past | 8.3 TB of stores. Disks that compute their entries hold it in 1.2 MB a peer, but cost a third more CPU, and still need 400,000 peers. Prototype only. |
| Two long lists and one query (`long-lists`) | It reads 40,000 postings, which is one point of a long tail. |
| A ladder of lengths, weighed by how often full-size queries reach each | Chosen. It runs on 1,500 peers. |

## The weights

Each of the storm's queries was counted in a corpus of real posts, without the post that it came from. Where too few posts matched, the share of matches was fitted.
That gives the postings of the rarest term to read for 20 matches among 150 million posts.

| Postings to read | over 4,000 | over 100,000 | over 1,000,000 |
|---|--:|--:|--:|
| All searches for words | 9.6% | 0.8% | 0.01% |
| Two to four words | 21% | 1.7% | 0.02% |
| The same under two other models | 8 to 25% | 1.1 to 2.8% | 0.04 to 0.2% |

As a check, from 2,000 posts the model predicts that 11.5, 2.2 and 0.11% of searches pass 300, 1,000 and 4,000 postings in the whole corpus. The counts are 11.4, 2.6 and 0.35%.
So its far tail is too thin, and the estimate errs on the good side.

## Hostile peers' share of the bytes

A replica that checks a forged post calls its gates, and the ledger booked that to honest posts. Now a handler's context says that its caller is hostile, and calls made under it are booked to hostile callers.
A packet does not say which call it belongs to, so they get their method's mean bytes. Work that leaves the handler's context, such as a refutation, is still booked to upkeep.
