# A term's other queries starve its plain page

**Problem.** In the first storm of 400,000 peers on this design, first pages of `the` were flagged for seconds on end, and nearly all its relays stood on one page for 3 to 5 s again and again.
The hot tag's pages grew older as the event went on, and 1,900 later pages lacked posts. By their number those were the tag's.

**How we knew.** The ring was rebuilt from the seed: all six roots of `the` were awake and honest during its first spell. The tag's holders got 352 calls for votes a second, which is ten to sixteen queries' worth.
Every query that a contact takes for warm, such as `#tag the`, gets a tree of the same members as `#tag`. A page of such a query lies in many lanes, so its roots and voters use every read that they are allowed, and its relays keep asking.

    murmur-lab run crowd --peers 800 --for 20s --seed S --set upload=600 --set bare-surges=off --set settle=1s \
        --set warmup=3s --set nightfall=off --set 'surges=#breaking01 1s 20s 700 300'

With the workload's `surgeWords` set to 12, that gives twelve such queries of 15 searches a second. It showed the large run's signs: half of the roots' calls `busy`, and pages that aged from 1.5 to 5 s.
That the spells of `the` had this cause too is inferred. The large run kept no record of its roots.

Single runs in virtual time, of about 13,900 searches. Each change is on top of those above it.

| Seed | Change | Flagged | Lack a post | p99, ms | Later pages of the tag flagged | Age of the newest result, p99 |
|--:|---|--:|--:|--:|--:|--:|
| 1 | None | 271 | 164 | infinite | 42 | 6.8 s |
| 1 | The plain page and the outline have reads of their own, and plain pages are not turned away with the others' | 203 | 110 | 1,151 | 12 | 4.8 s |
| 1 | Other queries' polls are rationed, and a repeated page does not push out earlier ones | 175 | 94 | 1,150 | 6 | 3.8 s |
| 1 | **While upload is short, a relay of a plain page reads nothing for other queries** | 78 | 16 | 570 | 0 | 3.0 s |
| 2 | None | 113 | 30 | 945 | 8 | 4.5 s |
| 2 | All | 57 | 13 | 495 | 2 | 2.8 s |

The tag with a word did not pay for it: 50 and 22 of those searches lacked a post before, and 10 and 9 after.
The runs leave only 1 s to settle, so all of them fail their audit with 24 to 45 writes still pending.

**Wrong guess.** We took the ration of reads for the whole cause. A log of each root's turns then showed reads that were allowed and still took the whole deadline.
The nine reads a second that were assured to other queries cost more than a busy peer's share for asking, and all of its calls wait in one queue.

**Price.** Anyone can make a relay feed a plain page, and so end its reads for other queries while it is short of upload.
A crowd with no other queries gains nothing, and may lose. With `crowd` on 800 peers for 20 s, 800 searches and 100 posts a second, and 15 s to settle, both seeds had more flags. Single runs cannot tell that from chance.

| Seed | Flagged of 16,000 | Lack a post | p50 / p95, ms | Writes that did not resume |
|--:|--:|--:|--:|--:|
| 3 | 29 to 69 | 19 to 9 | 101 / 374 to 101 / 381 | 0 to 18 |
| 4 | 254 to 347 | 215 to 307 | 127 / 653 to 133 / 711 | 234 to 230 |

**Not built.** A tree in another place for each query would spread the load, but readers, contacts and notices all find relays by the home.
Roots still answer half of their calls with `busy`, probably for queries that fill no page. Contacts should stop advising relays for those.

## People

In one machine's record, most searches for people over 400 ms were a given name and a family name of the same length. The reader took the first, which many people share, and read all of its children.
It now takes the last of the longest words. The gain was not measured. A third of the lab's full names are typed in reverse, so we expect about half as many slow searches. Comparing the two lists' sizes would remove the rest.
