# The lab's devices and keys

**Problem.** Each post went to a random peer, which was given the author's secret. So nearly every post was a device's first, and paid for a card and for finding its gate.
And each flooder made 40 identities a second, since the lab's networks ask for no proof of work. Both showed in the storm's ledger.

| Option | Verdict |
|---|---|
| Tie each author to one peer, and warm up | An author posts every 400 s, so no warm-up is long enough. |
| **Give the peer the note that the author's last post would have left** | Chosen, as `own-devices`. The note names the gate as it was at the start. Peer processes cannot be given one. |
| Ask for real work in the lab | 14 bits take 0.12 s for a nonce, and 0.44 s for a key, on one core. Every peer and author would pay that. |
| **Have a flooder wait for the cheaper of those** | Chosen, as `key-time`. |

The storm ran on 300 peers in virtual time, at three times the load for 25 s. Each cell has seeds 1 and 2.

| | As it was | Own devices | And keys that take work |
|---|--:|--:|--:|
| Saved, p50, ms | 559, 516 | 483, 450 | 473, 444 |
| Saved, p95, s | 1.6, 1.8 | 1.4, 2.7 | 1.3, 1.5 |
| A post, kB | 124, 119 | 122, 111 | 120, 111 |
| A post, calls | 218, 206 | 208, 194 | 207, 195 |
| Hostile calls, a peer and second | 5.1, 6.8 | 3.7, 8.1 | 1.3, 3.9 |
| Processor time of the run, s | 97, 84 | 95, 86 | 92, 81 |

**These are no gains of the peer.** Compare two commits only under the same settings. Tests with limits, and the fault schedules, keep the old forms.
