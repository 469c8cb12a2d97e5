# What a busy holder leaves undone

**Problem.** The holders of busy words sent 87 to 93 kB/s of their 100, and refused reads, while the median member sent 34 to 52. A count of bytes by method showed how little of that was their own work:

| kB/s of a member that sends over 75, and takes over 25 reads and new posts a second | `words`, 52 such | The small `common`, 47 |
|---|--:|--:|
| As a contact: tickets and letters | 8.5 | 8.5 |
| As a contact: lookups | 7 | 12 |
| As a relay | 12 | 18 |
| Parity, and letters that go both ways | 9 | 3 |
| Notices, admissions, polls, outlines and drains, each | 1 to 3 | up to 3 |

A holder that woke from a stall also answered every request in its socket, and each resend of it. It sent 199 kB in two seconds, and was then short just as it needed a new lease.

## What we built

1. **Waking.** Among the datagrams that are read within 0.1 s of a silence, from the ninth on, requests over 1 s old are ignored if they are for a search's method or repeat one that has run.
2. **No spare copies.** A peer that is short of upload sends no parity piece, and a letter only through its contact.
3. **Tickets come out of spare upload.** A contact starts a read only while half of its pooled burst is left. Four or five other contacts have the same ticket.
4. **A busy holder refuses to relay,** if no upload is spare and its shards take a quarter of its budget. Roots serve all the same, and so does anybody who takes the network to be strained.

Each is the server's own decision, and a refusal counts for nothing in any quorum. So a peer gains no say by claiming to be busy.
But liars are never busy, so they pass on more of the letters and pages where honest peers are. Letters are sealed and pages carry proofs, so that can only delay a reader.

## What each gains

    murmur-lab run tail-common --seed S --posts FILE --set peers=1000 --set first-rank=17 --set long-list=70000

Seeds 1 and 2 guided the work, and these are 11 to 13. The rules were switched in one build, on top of cbfc5c31, with counters that were never committed. The first rows let a contact take tickets until its share for pages is short, and the third until it marks its answers.

| Weighted searches | Over 400 ms by seed, % | p90 / p99, ms | Flagged, % | kB | Refused reads | Seconds in which a member refused any | Marked answers, % | Posts over 2 s, % |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| None | 2.0, 1.6, 1.5 | 234 / 465 | 0.21 | 80 | 11,209 | 391 | 14.5 | 5.5 |
| Rule 1 | 1.2, 1.1, 1.1 | 222 / 419 | 0.10 | 73 | 8,799 | 251 | 9.7 | 3.3 |
| 1, 2, and no tickets while short | 1.0, 1.8, 2.4 | 233 / 455 | 0.17 | 74 | 2,858 | 143 | 9.2 | 3.1 |
| 1, 3 and 4 | 0.5, 0.9, 1.0 | 227 / 383 | 0.03 | 73 | 1,425 | 103 | 5.7 | 3.3 |
| **All four** | 0.8, 1.5, 0.9 | 217 / 404 | 0.03 | 73 | 520 | 64 | 5.5 | 2.8 |

- Waking is the clearest gain. It also took the refused lookups from 3,932 to 72.
- **Rule 2 shows no gain in the tail, and may cost some.** Both rows that add it have more searches over 400 ms on most seeds. It stays because it more than halves the refused reads, and a swamped set needs those bytes. More seeds should settle it.
- Rules 3 and 4 were run apart only on seed 2. Rule 3 took the marked answers from 12.7 to 9.5%, and rule 4 to 8.2%.

This form has a relay on most members. At full size we estimate one in 25, so rule 4 gains less there. Nothing here ran at full size.

## What they cost

| Before; after | Search p99, ms | Flagged | kB a search | Posts' p95, s |
|---|--:|--:|--:|--:|
| `storm --peers 400 --load 3`, seeds 11 to 13 | 369, 331, 370; 310, 325, 366 | 46; 39 | 47.0; 48.1 | 3.3, 1.2, 4.3; 1.5, 1.1, **12.9** |
| `storm --peers 300 --load 10`, seeds 1 to 3, with the table's third row | 413, 430, 455; 446, 421, 416 | 45; 56 | 21.0; 21.6 | 2.7, 6.4, 2.7; 2.3, 3.4, 2.0 |
| The same with all four and 4% loss, seed 11 | over 1% lack a post; 1,451 | 375; 324 | 21.8; 21.6 | 29; 25 |
| `phones --peers 400`, seed 11 | 1,563; 1,567 | 61; 48 | 53.9; 51.2 | 5.8; 4.9 |
| `hot --peers 300 --load 22`, seed 2: the third row, and all four | 358; 365. The tag's 402; **457** | 0; 0 | 14.0; 14.7 | 9.1; 9.0 |

Readers that see fewer marks are less thrifty, which is probably why a search takes 2 to 5% more bytes in three of these.

In the run with 12.9 s, a member that woke from a stall of 9.8 s had no lease for 10 s, and two of its fellows lost theirs. It seems to have been evicted, and not in the run before.
We suspected rule 1. But in eight pairs of runs, with about 275 long stalls on each side, six wakers still had no lease 5 s later with it, and six without.

## What failed

- **Judging a request by its date alone.** The first trial dropped all old requests of fourteen methods after any silence. An idle peer would then ignore a caller whose clock is slow, and a dropped ping can cost a member its place. So a backlog takes more than eight datagrams, and only searches go unanswered.
- **Refusing to relay until a quarter of the answers are marked.** On seed 2 that was the best rule of all, with 103 refused reads against 1,203. But in `hot` at 22 times the rates nearly every member is a busy holder, and the tag's p99 went from 402 to 660 ms. The rule now ends where strain begins, at 12%.
- **Refusing only once the peer marks its answers** left 9.2% marked. By then the burst is gone, and others' work refills the budget to just below the mark.

Rejected on paper:

| Option | Why not |
|---|---|
| Readers avoid busy contacts and relays | They do, for 20 s. But at full size a reader meets one contact about once an hour. |
| Readers replace a contact that marks its answers | Liars never mark, so every overload would leave more of them among the contacts. |
| A busy contact answers with a gist | It would save about 4 kB/s, and the busiest contacts are the quickest, whose route is the first. |
| Any relay refuses when it is short | In a flare all are. |
| The kernel's timestamps for a request's wait | They are exact, but need code for each system and for the lab's sockets. |

## What is left

Lookups are now the largest part that others could do. Gates, notices, polls, outlines and drains were left alone: with 64 seconds of refusals in about 22,000, we could not have measured a gain.
Some of what a waking peer sends is the lab's, whose frozen peers' timers go on.
