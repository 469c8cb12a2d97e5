# A crowd gave up before the votes on 48 silent lanes were in

**How it showed.** `TestAHomeDrainsVotesAndServesReadersBesideSilentLanes` failed on about half of its seeds, mostly with over 50 of 60 answers flagged. `TestTheCommonestWordFallsSilentAndItsAnswersStayWhole` failed on some.
Sixty readers come at once for a word whose 48 lanes have fallen silent. They give up after 1.15 or 1.45 s, since the network is strained.

**Causes,** from a log of every read and poll. Each hid the next, so the cures were measured only on top of each other, on six seeds.

| Cause | Cure | Seeds that pass | Most flagged |
|---|---|--:|--:|
| A holder's vote reads all lanes, for 0.7 to 1.75 s. A root waited 0.8 s, and the later votes were lost. | With lanes it waits for a whole search. | 3 | 58 |
| All lanes' reads were planned before the holder's queue had formed, so all seemed late and asked their standbys. Votes ran out of time, and nearly no poll made a page. | A lane's replicas are not late while its requests were last seen queued. Four polls in five then made a page. | 3 | 32 |
| Holders searched without a pause, and so never had credit. Roots took the first four votes, which readers must check with busy holders. | A slow vote serves for as long again. The wait for a fifth begins with the fourth. | 3 | 50 |
| A root that had been idle waited for new searches. | A slow holder answers with its last vote, if that is under 5 s old, while it makes the next. | 2 | 11 |
| A reader whose first page from the busy home was in doubt stayed flagged, or gave up, though relays then proved the page. | Their page ends that doubt, since the home is read again below it. | **6** | 0 |

**Wrong guess.** We first tried the fourth cure alone, and one seed of six passed: the last votes were empty, since their searches had run out of time.

**Cost.** A term whose votes take over half a tick has older first pages, by up to 5 s. They still hold every due post. A root of a term with lanes can wait 2 s for holders that are silent.

## It still failed now and then

The test failed on one seed in 40, and in half of the others the median search took over 400 ms. A vote's age includes that of the oldest lease among its lanes, so a holder that had searched 2 s before often had one of 5 to 6.2 s.
That was too old to stand in, though a root takes it as good. If three holders' were, the crowd waited a second for new searches. A vote now stands in for as long as a root would settle for it, which is 6.2 s.

| 40 seeds | Fail | A seed's median search, ms | Its 90th percentile |
|---|--:|--:|--:|
| Under 5 s | 1 | 304 to 1,372 | 572 to 1,450 |
| **Under 6.2 s** | 0 | 300 to 360 | 602 to 764 |

The cost above rises by 1.2 s.
