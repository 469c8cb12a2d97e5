# Where the network breaks

These runs push load, data and odd traffic until something gives way. All are in virtual time, with the storm's faults, real posts and 20 loaded posts a peer, on the peer of abcd329a.
Each is one seed unless stated. **No answer lacked a post without a flag, and no audit found a saved post lost.**

| Traffic | Holds at | Breaks at | The links allow | What gives way |
|---|---|---|---|---|
| The storm, 2,000 peers, three seeds | 3x, but for flags | 5x: p99 496 to 516 ms, 0.7% flagged. 10x: 4.2% flagged | 10x to 15x | Not yet traced. Members use 45% of their upload at 5x. |
| The storm, 400 peers | 10x, but for flags | 30x: 25% flagged, posts take 49 s | the same | Writers stop, and searches take the upload. |
| A long list | 300,000 postings | 12% not whole at a million, 29% at two, 36% at three | about 8 million | The reader runs out of time. |
| Different queries for one word | 30 a second | 100: 30 whole a second. 300: about 4 | 70 a second | Holders each refuse other readers. |
| One author's posts | 1,000 a second | not reached | | |
| One name of two words | 300 a second | 1,000: 71% flagged, on 400 peers | | Three lists, with relays for each |
| 400 searches a second over several tags, 400 peers | 1 tag | 8 tags: 2.6% flagged. 24: 8.8% | | A tree of relays for each |
| A tag that is only written, 400 peers | 200 posts a second | 600: p95 25 s | 600 a second | All members' upload |
| Only four words, 200 peers | 20x | | | |
| Only `OR`, 200 peers | | 10x: 12% flagged | | All members' upload |
| 300 authors and no word | | One search: 51 of 52 flagged | | The reader runs out of time. |
