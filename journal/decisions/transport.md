# Transport: sealed datagrams, parity and early resends

Among 400,000 peers nearly every request is a first contact. A search is two of them in sequence, at a
median round trip of 85 ms with 1% loss, and its p99 should be 400 ms. So there is room for neither a
handshake nor a slow recovery from loss.

## Sealed datagrams or QUIC

QUIC would bring forward secrecy, congestion control and none of our own code. The comparison is
`experiments/quic` in commit 4976464, removed in a06fdbe. It sends a 100-byte request for a 4,096-byte
reply between 2,025 pairs of loopback sockets, with 85 ms and 1% loss added. quic-go v0.66.0 had Ed25519
certificates on both sides and X25519 only. CPU is both sides, from a pass without delay. Ranges are two
runs on two cores of a shared, loaded machine; the resend timer was shortened between them.

| | p50 | p99 | Bytes | Packets | CPU |
|---|--:|--:|--:|--:|--:|
| Sealed, first contact | 87 ms | 199–200 ms | 7,340 | 7.0 | 0.28–0.32 ms |
| quic-go, first contact | 174 ms | 459–461 ms | 8,880 | 13.9 | 1.6–2.2 ms |
| Sealed, warm | 87 ms | 89–197 ms | 5,690 | 6.0 | 0.16–0.18 ms |
| quic-go, warm | 87 ms | 265–273 ms | 4,780 | 9.3 | 0.24–0.45 ms |

The warm sealed p99 jumps between runs because about 1% of requests are lost, which is right at that
quantile. The socket wrapper that adds the delay denies quic-go its batched system calls, so its CPU is
somewhat overstated. Its bytes leave out closing the connection.

One QUIC first contact already misses the goal for the whole search, so we chose sealed datagrams. QUIC wins
on warm bytes, by the size of our parity piece, and on forward secrecy, which we give up.

## Recovering a page's lost piece

A 4.5 KB page is four pieces, so 4% of pages lose one: well inside the p99. These figures and the next are from
`TestSearchTail` with 20,000 searches in virtual time: a 300-byte lookup and then a page, both first
contacts, over log-normal links. The losers are one-line changes to f6d5f8d (no parity in `firstPieces`;
`gapDelay` returning the whole resend delay), so they have no commits of their own.

| | Page p99 | Both p99 | Both p99, delays doubled | Bytes served | Bytes asked |
|---|--:|--:|--:|--:|--:|
| Resend on the timer | 446 ms | 563 ms | 1,091 ms | 5,282 | 1,827 |
| Pull as soon as a gap shows | 278 ms | 412 ms | 813 ms | 5,286 | 1,827 |
| The same, and one XOR parity piece | 231 ms | 375 ms | 739 ms | 6,415 | 2,224 |

Parity costs 21% more bytes and is the only one inside 400 ms, and 800 ms with delays doubled. We kept it, for
`Search` replies only. When two peers are asked for the page it gains little (303 against 305 ms), so it
earns its bytes only while a single replica or relay sends the posts.

## The resend timer

On first contact there is no round trip of that peer's to go by. The learned timers use a multiple of the
median over all peers, and that peer's own estimate once there is one. Each row changes one line of
`resendDelay`. The table gives the p99 of both calls.

| Timer | First contacts | Mostly warm | Delays doubled | Delays quartered | Bytes served |
|---|--:|--:|--:|--:|--:|
| Fixed, 200 ms | 410 ms | 409 ms | 721 ms | 258 ms | 6,367 |
| Fixed, 120 ms | 373 ms | 358 ms | 698 ms | 178 ms | 6,454 |
| Learned, 2 times the median | 408 ms | 373 ms | 802 ms | 121 ms | 6,371 |
| Learned, 1.5 times | 390 ms | 364 ms | 756 ms | 118 ms | 6,392 |
| Learned, 1.25 times | 376 ms | 364 ms | 735 ms | 120 ms | 6,417 |
| Learned, 1.1 times, less minimum slack | 374 ms | 364 ms | 727 ms | 107 ms | 6,505 |

Our first guess, twice the median (b082012), lost to a plain 120 ms. We had assumed that needless resends
were dear. They are not, because a resend is not padded and draws only a small status when the reply is
already on its way. A fixed 120 ms is as good as any learned timer on the links it was tuned for, and better
with delays doubled, where it resends nearly every request (6,787 bytes served against 6,453). It is half as slow again on
short links. We kept 1.25 times the median for searches, where the gain levels off, and twice for the other classes,
whose requests are larger and less urgent.

## What the tests changed

- Halving the window at any gap mistook a reply cut short by the three-times rule for congestion. A 15 KB
  reply took three round trips instead of two. Now only `Repair` halves at the first gap.
- `Membership` replies were charged to the budget as they left. A flooder could have a round trip's worth admitted
  before any was charged, and 3 of 16 honest calls failed beside it. Now every large reply is charged, to the
  budget and to its caller's share, before the first piece goes, and all 16 succeed.

## Requests that ran twice

`TestAnyMessageSurvivesABadNetworkAndRunsOnce` (5% loss, 20% duplicates) failed in 5 of 1,900 runs with one handler too many.
Each time the server had forgotten a live call, and the caller had asked again under a new id. There were two causes, and
the first hid the second: a longer life for exchanges, tried alone, seemed to do nothing.

- **Copies of a pull spent the reply's resends.** Each copy drew the whole window again. At the bound the server fell silent and
  no longer counted the caller as heard. We now know a copy by its nonce. Numbering the pulls would do as well but changes the wire, and
  dropping the bound would let one admitted request draw on the upload without end. At the bound the caller now gets `ErrBusy`.
  After this, no reply in 320,000 calls used over 70% of its resends.
- **One lost resend was enough.** Resends back off to 4 s and exchanges lived 6 s. With the first cause gone, this failed 1 run in about 5,000,
  and 6 in 1,000 at 10% loss. With a life of 14 s, none of 1,000 did at 10%. Kept replies have the same bound of 2 MiB.

The test then passed 6,000 runs of 6,000. `once_test.go` forces each cause.

## Two shares that were left to chance

Both showed as tests that failed now and then.

- **Sockets that shared an account.** Strangers' sockets were hashed into 256 accounts, so one in 256 was turned away with any flooder
  (`TestOneFlooderStarvesNobody`, 4 of 100 runs). Each now has two accounts, in rows of 128, and is judged by the lesser.
- **The pages' quarter.** An empty bucket dropped a search before its page could claim that share. Of the 175 pages in
  `TestSmallRepliesCannotStarvePages`, 10 to 37 were served. Letting in any search while the share is unspent gave 10 to 39,
  probably because late resends took the places and gave up before collecting their pages. Letting in only first transmissions gives 24 to 38 over 90 runs.
  In `murmur-lab run hot --mode virtual --peers 200 --load 100 --set data=5`, where nearly every bucket is empty, it changed little: of 15,200 answers in
  the event's first 10 s, 3,916 lacked a due post before and 3,511 after, in one run each.
