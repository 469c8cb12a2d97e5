Partly replaced by [hearing-holders](hearing-holders.md): when a read ends.

# Reads that contacts start

This replaces the forwarding of searches for slow links, and their delegation to contacts.

## The problem

A search stood at 180 / 400 ms (p50 / p99) for three releases, and its hedges were tuned out. A lookup and then a read cross the reader's link four times.
The slowest 1% of readers have 64 ms of access delay or more, so 256 ms went on that alone.

| Roofline (a model of the storm's links and faults; estimates) | p50 / p99, ms |
|---|--:|
| The reader's link alone | 40 / 128 |
| To seven known holders, waiting for four | 96 / 219 |
| The same through the quickest contact | 141 / 266 |

## Options

The first four rows are prototypes on 1,000 peers, for one word.

| Design | p50 / p99 | Verdict |
|---|--:|---|
| As it was | 184 / 380 | |
| Contacts start the read, and pass the pages back | 160 / 303 | Taken. |
| Pages go straight to the reader | 142 / 298 | The reader's own request must open its NAT in time. A carrier's NAT lies beyond the slow link: it opens at 3R + 2C, and the page is there at R + 2C + 2H. So it fails for just the readers who need it. Nor can a holder know that the address is the reader's. Reasoned, not run behind such a NAT. |
| A stale map of the whole ring | 127 / 343 (all searches) | 41 MB a day, and it aims a flare at the home. |
| Each contact reads for the reader, and sends one answer | | Not built. One contact in five is silent, so three must do it: an estimated 60 kB. |
| Each holder sends a coded quarter of every record | | Not built. It would end the wait for a sender and save about 4 kB, but pages differ by their newest posts, and a liar's symbol must be searched for. |

## What differs from the prototype

- **No signature.** The prototype's reader signed its read, which cost a check at each of 21 arrivals. A hash of the ticket inside the sealed reply does the same for nothing.
  With that check removed, `TestAContactCanOnlyDelayTheReadThatItStarts` gets whole, empty answers.
- **Letters are no calls.** They have their own kind of packet, which names the sender, and nothing is resent. So a page may come before its route, and the code for calls is untouched.
- **The set.** A reply leaves out the set if it is the one that the request named, and here the contact names it. A liar could have had honest holders vouch for a false one. The letter repeats the name.
- **Tokens last for hours,** come from the peer's key, and are kept with the contact. A full-size peer checks each of its 900 contacts every two hours, so it has a token of each. The lab's prepared tables have them too.
- **Two terms at once** when counts are close. A reader without a sample cannot know, so each term's contacts decide by theirs. [The map](map-of-heavy-terms.md) has replaced this.

## Each change by itself

Virtual time, seed 11, real posts, the storm without its event, 30 posts a peer. Single runs; 20 ms in a p99 is noise.

| Change | Peers | All searches, p50 / p99 | One word | People | kB |
|---|--:|--:|--:|--:|--:|
| None | 1,000 | 184 / 391 | 185 / 385 | 204 / 429 | 24.5 |
| The first four of seven count, and nothing is forwarded | 1,000 | 164 / 390 | 166 / 395 | 176 / 423 | 21.8 |
| And four contacts start the read | 600 | 143 / 291 | 146 / 311 | 154 / 298 | 29.2 |
| Five do | 600 | 142 / 278 | 142 / 298 | 153 / 280 | 31.2 |
| Six do, and three holders always send records | 600 | 142 / 295 | 145 / 320 | 152 / 300 | 36.1 |
| **Five do, and pages with a standby's must be five** | 600 | 149 / 290 | 150 / 318 | 161 / 296 | 31.2 |

The runs of 600 had five times the searches and half the posts; those of 1,000 four times both.

The fifth contact is for the routes, not the pages. Three must agree, and with four asked that takes a second try in 18% of lookups, which the read used to hide.

## Short letters go straight too

The read waits for the fifth of seven holders, and only for the first of two senders. So the pages of references are the late ones, and those fit in three times the contact's request.
They now go both ways. Nothing detects a carrier's NAT: it drops the straight copy, and the other comes as before.

| 600 peers, seed 12, with nine voters | All searches | One word | Several words | People | kB |
|---|--:|--:|--:|--:|--:|
| Through the contact only | 152 / 337 | 153 / 367 | 147 / 310 | 166 / 351 | 33.3 |
| **Both ways** | 140 / 323 | 145 / 346 | 131 / 279 | 149 / 379 | 34.7 |
| And tickets from a round trip of 30 ms, not 60 | 140 / 340 | 146 / 364 | 130 / 304 | 151 / 335 | 36.4 |

The lab's NAT is at the device, as a home's is. Readers behind a carrier's would gain little of this.

## Found by an independent, model-run check

- Pieces are sealed one by one, so a contact could join the head of one letter to the tail of another, and hide a post. Each piece now bears its letter's postmark.
- "Listed" compared only the key, so a member with a false source address drew 70 times its bytes.

## Four pages of seven, or five

Any four of seven are 7 ms quicker. But two hostile replicas and two hostile standbys then hide posts whenever they answer first, and liars are the quickest.
At 5% hostile that is 2 sets in 10,000, against 0.3 for four of five and 0.06 for five of seven. Two existing tests of liars failed on it.
So a read ends at four replicas or at five holders, and at four holders only once it is late, as before.

## Wrong guesses

The ticket's hash lies in a letter's first piece, and each piece is sealed by itself. So one contact could order two reads for one mailbox, and join the head of the true letter to the tail of the other.
That hid a post with no flag (`TestAContactCannotSpliceLetters`). A hash of the whole letter would not do, since a chosen parity piece can turn the first piece into anything. Each piece now bears its letter's random postmark, for 8 bytes.

A holder asked only whether its table had the contact's key. One member with a false source address made 201 bytes draw 14,207 (`TestAMemberCannotAimLettersAtABystander`).

Letters at first carried no refusals. Busy replicas then looked silent, and hostile standbys stood in for them.

The reader at first took letters only if its first route announced them. When that contact had declined, a slow link paid two more crossings for pages that were already there.

With standbys asked at once, three pages seemed good enough after one late round trip. That halves the time in which an honest holder can outvote three liars, so it stays at two.

Traces showed reads that lacked most of their letters, and the contact's upload budget was blamed. Having it admit a whole read and then drop nothing gave 149 / 302 ms, so that was removed again.
