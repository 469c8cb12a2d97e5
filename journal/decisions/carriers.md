# A member carries a post for a writer that is short of upload

## The problem

A post of 15 words leaves its device 45 to 75 times. At 128 kbit/s that takes seconds. A post of 140 Chinese characters
has 140 terms, and an import sends post after post. All three wait for the writer's own upload, while most members have
theirs to spare. *Seeds* served only the second: one replica of each shard got the post, and the others copied it there.

## Options

| Option | Verdict |
|---|---|
| A replica of each shard fans the post out | The writer still sends it once a term, and one of 15 such replicas is usually silent. A prototype took 715 ms against 457. |
| A member writes it, and the writer takes three signed receipts from keys that lie near the term | A prototype took 0.9 s and 7.5 kB on a thin link. But nearness proves nothing. In a private network anyone can draw keys near a term, and in a public one a signature proves no address. One liar could lose any post. |
| The writer names the replicas' addresses to the member | The member would send to whom a stranger likes. |
| **A member writes it, and the writer counts the receipts against its own lookups** | Chosen. |

The receipts enter the usual round in place of answers. So every rule about contacts, lanes and hand-overs holds as it
is, and the lookups pass while the carrier works. They are most of what the writer still sends.

- A receipt signs a nonce, and counts for 4 s like any answer, since a replica may have lost its disk since.
- A redirect is signed too. Otherwise an import would ask each common word's home itself.
- A lane that only contacts have named needs four receipts that say so, since a carrier could keep a denial back.
- What is left unproven gets an ordinary first try, and not a retry with its pauses.
- The author's shard is written directly. It may refuse the post, or show a cutoff.

**Wrong guesses.** We first had carriers write to three replicas. The writer then looked at every shard again after 4 s,
which cost an import 16 offers a post. We also carried an import's post only when the upload was short at that moment,
so about three shards a post went directly and kept it short. With both changed, and one read less, it went from 4.3 posts a second to 5.6.

## What it gains

A client 25 ms from 50 members, all at the default upload, in virtual time. The texts are the corpus's, and each cell is
one run: 31 posts at 128 kbit/s, 9 long ones, and an import of 500. Each row adds to the last.

| | Thin link: p50 / p95, s | Own / all, kB | Long post, s | Own / all, kB | Import, posts a second | Own kB |
|---|--:|--:|--:|--:|--:|--:|
| Seeds | 1.94 / 3.2 | 33 / 69 | 1.16 | 183 / 573 | 2.3 | 44 |
| Carriers, and one read less for an import | 0.93 / 1.4 | 13 / 84 | 0.87 | 108 / 1,101 | 4.4 | 20 |
| Routes are reused for five minutes | 0.91 / 1.4 | 12 / 80 | 0.88 | 123 / 1,084 | 5.5 | 16 |

So few members favour the old way, since a replica that has the post takes an offer in place of a write. We ran no
storm with carriers.

A reused route is one on which all contacts and replicas agreed, and a write succeeded. A set that has been replaced
acknowledges nothing, so an old route can only cost time. A retry and a mend look the shard up anew, since the route may
be what failed. Our first version also took a reused route for a sign that the device was online.

## What it costs

The network sends more: a receipt is 64 bytes twice, each shard is looked up twice, and four replicas are written in
place of three. A long post costs the network nearly twice what it did with seeds, in this small one. A silent carrier
costs its writer 2.5 s. A member lends only while its own writes leave room, and nobody asks in a strained network, where
a long post now goes to three replicas of each shard from its own device.

## Parcels that came back too late

With carriers, ten long posts on 64 kbit/s took longer than without, and broke the limit of `TestABurstOfPostsOnAPoorLinkIsSaved`. In a trace, 2 of the first 34 parcels came back.
The lookup of a carrier and the call shared one round's 2.5 s, and on that link the lookup took up to 2 s. So the writer paid for the parcel, gave it up, and sent the post itself.
The call now has a round's time of its own, and the rounds that count its answers stay open until it is back. Answers still lapse 4 s after the parcel was sent.

| 64 kbit/s, a queue of 300 ms | Seeds | All saved after | Sent, kB |
|---|--:|--:|--:|
| Before carriers | 3 | 132 to 164 s | 1,207 to 1,493 |
| One time for the lookup and the call | 3 | 178 s, or not within 180 | 1,649 to 1,836 |
| **A time for each** | 5 | 96 to 121 s | 949 to 1,347 |

A silent carrier now holds a post up for the time of the lookup longer.

## Why an import still takes an hour

20,000 posts in 20 minutes allow 6 kB each at the default upload. A post still takes 13 reads, for earlier versions and
deletes of its minute, 10 calls to be admitted, and 40 lookups. Only listing the author's shard once, and admitting many
posts in one claim, would get there. Neither was built: the first must still notice another device's edits and deletes
during the import, and the second needs another form of admission.

**Tests.** `TestAHostileCarrierLosesNoPost`, `TestAMemberCarriesNoPostWithoutAnAdmission`, `TestALongPostLeavesItsDeviceAboutOnceAShard`.

## A carrier's word on dissenters

A writer that follows a hand-over also leaves its post with the replicas that lack that hand-over, since its signers may deny it to readers. With a carrier, we let the carrier do so, and no receipt showed it.
So a carrier and three replicas could hide a saved post from whole answers, where three replicas alone cannot. A second reader found that in the code, and `TestACarrierAndThreeRedirectorsHideNoSavedPost` shows it.

Asking for five signed redirects would have made one napping replica cost a second try. Now the writer itself sends an offer to each replica that has not signed, and the post to any that lacks the hand-over.
That is one or two offers for each term that has lanes, after the answer and so outside the wait. We did not measure their bytes.
