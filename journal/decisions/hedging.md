Partly replaced by [reads-ahead](reads-ahead.md): forwarding.

# Whom a search asks

**Problem.** A search is two round trips over the reader's own link, and 0.6% of links have an access delay above
70 ms. Those readers need 400 ms with nothing wrong, which leaves 0.4% for every stall and lost packet.

All rivals below are in 97e21b6, chosen by `MURMUR_VARIANT`, and were removed in a2ffbb4. They ran on the same traffic,
about 6,100 searches a run, on seeds 5 and 6:

    murmur-lab run storm --mode virtual --peers 1000 --load 2 --for 40s --seed S --posts posts.jsonl.gz \
        --set data=30 --set event=none --set hostile=0%

| Design | p50, ms | p99, ms | p99 of several words | KB a search | Requests a search | `partial` |
|---|--:|--:|--:|--:|--:|--:|
| Kept | 159, 158 | 339, 336 | 329, 333 | 21.8, 22.0 | 13.6, 13.8 | 0.65%, 0.23% |
| `every-term` | 158, 156 | 337, 325 | 307, 309 | 29.7, 28.5 | 19.6, 19.1 | 16%, 17% |
| `never-forward` | 159, 158 | 365, 360 | 356, 359 | 19.8, 20.0 | 12.7, 12.8 | 0.68%, 0.23% |
| `always-forward` | 197, 193 | 463, 446 | 451, 461 | 65.2, 62.5 | 37.8, 36.1 | 0.71%, 0.20% |
| `fixed-hedges` | 160, 158 | 344, 333 | 324, 330 | 22.3, 23.5 | 14.0, 14.6 | 0.65%, 0.23% |
| `no-parity` | 160, 158 | 349, 348 | 335, 348 | 19.8, 21.3 | 13.7, 14.3 | 0.65%, 0.23% |
| `twice` | 158, 158 | 335, 325 | 327, 313 | 26.7, 27.6 | 13.7, 14.1 | 0.65%, 0.23% |
| Kept, delays doubled | 304, 299 | 664, 633 | 639, 636 | 44.9, 43.1 | 24.3, 23.4 | 0.63%, 0.22% |
| `never-forward`, doubled | 303, 300 | 715, 682 | 694, 682 | 24.4, 24.5 | 14.1, 14.2 | 0.65%, 0.23% |
| `fixed-hedges`, doubled | 304, 296 | 669, 610 | 618, 607 | 56.9, 52.4 | 35.6, 33.1 | 0.98%, 0.48% |

Differences of 10 ms at p99 are noise. Virtual time has no CPU, so requests stand for it: a first contact costs
[about 0.3 ms](transport.md). They were counted by a temporary counter. None of these designs is on the path of a publish,
which they slow only through the upload that they use.

## The rarest term with a hedge, or every term

Asking every term takes 23 ms off the tail of several words, for a third more bytes and 40% more requests. A shard that was
asked and had not answered is `missing`, which makes the answer `partial` even when another covers it. Every query with
"the" in it would go to the replicas of "the", which are the first to run out of upload. And the first quorum wins,
so a hostile majority on any one of a query's shards could hide its posts, and up to four times as many peers see its words.

An earlier comparison in real time (24512b1, four words only) found 384 against 283 ms. That was before
[the second term's lookup could widen](../measurements/tail.md), which the rival did not need.

## The reader asks, or a contact forwards

If a contact does the search, the reader's link is crossed twice instead of four times. But the contact's is crossed four
times, and its answer is worth no more than a relay's, so three of four contacts must each read five replicas. For
everyone, that is 35 ms slower at the median and three times the bytes. (The variant still makes its lookups, for its hedge,
which is an estimated 3 KB of the 65.) One forwarder would be cheaper, and could hide any post by itself.

So only readers on slow links forward, about one search in thirty, and they search directly as well. That takes 25 ms off
the tail for a tenth more bytes, and trusts nobody new. With every delay doubled, far more readers think their own link slow: 50 ms
for 80% more bytes. A test of the delay against its spread was meant to prevent that, and only lessens it.

## Fixed or learned hedging delays

We expected learned delays to be quicker. They are not: 120 ms for the standbys and 300 ms for the next term, chosen for these links, do
as well. With delays doubled the fixed ones fire on most searches, which costs a quarter more bytes and 45% more requests, and flags
more answers, because the second term overtakes the first. They also count the standbys before honest replicas can have
answered, which is when three hostile peers of seven suffice. Learned delays stay for those reasons, not for speed.

## Resending, or redundant packets

Parity on pages gains about 10 ms at p99 for 3% to 10% more bytes. That is far less than [with one sender](transport.md), because
two replicas send the page. It stays for crowded terms and strained networks, where only one does. Sending every lone datagram
twice as well gains another 4 to 11 ms, which is within the noise, for a quarter more bytes. Five replicas for three answers are already redundant.

## Standbys

In the storm on 2,000 peers, 0.8% of searches ended at the deadline with two answers: frozen, asleep, hostile and still copying
add up to about a tenth of replicas. The standbys hold a lease too, but counting them from the start would let two hostile replicas
and one hostile standby hide a post. They count once a round trip is late, when an honest replica that can answer probably has.

## Is strain remembered too long?

A check saw 3 of 763 answers cut short by strain a minute after the last fault. We compared each reader's estimate with the share of all answers in the network that
were flagged in the last two seconds. This is `calm` on 40 peers at 10x in virtual time, with `surges = #tram 0s 15s 30 150`.

| Seconds into the run | 20 to 30 | 30 to 40 | 40 to 50 | 60 to 70 | 70 to 80 | 80 to 90 |
|---|--:|--:|--:|--:|--:|--:|
| Answers flagged | 100% | 55% | 19% | 16% | 0% | 0% |
| Mean estimate | 99% | 66% | 25% | 16% | 5% | 1% |
| Searches that ended strained | 100% | 96% | 88% | 69% | 6% | 0% |
| Searches cut short | 473 | 17 | 0 | 0 | 0 | 0 |

The estimate lags by under ten seconds. What lasts is the strain itself, here for 45 s after the surge. Neither the memory nor the threshold was changed.

## Contacts

A lookup asks four contacts, not three. It needs two answers, one contact in five is asleep or frozen, and with three
that fails an estimated 12% of the time, against 3.5% with four.

What each hedge gains today is in [read-path.md](read-path.md). Sealed datagrams against QUIC, and the resend timer, are in [transport.md](transport.md).
