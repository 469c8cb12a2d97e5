# Searches among phones and slow links

**The problem.** In `murmur-lab run phones`, 1 to 5% of the answers on ordinary links are flagged, a quarter of those at a round trip of 700 ms, and a live search of 30 authors takes many times its 5 MB an hour.
Prototypes had found three causes. With all three switched off, one word's p99 fell from 1,047 to 572 ms on one seed, and flags from 2.2% to 0.4%. **The real cures gain far less.**

## The cures

**A client on a slow link keeps its ticket under strain.** Without one a search takes two round trips, and a strained reader gave up at 1,150 ms.
The prototype made such a peer ignore strain altogether. That also slowed its posts, and would drop the rules that keep hostile standbys out while replicas are busy. Now only the ticket, the spare contacts and the time to give up change.
Members are left out. Their round trips are that long when the whole network is overloaded, which is when tickets would do harm.

**A member on a slow link stops storing.** The prototype kept such peers out from the start, which no peer can know to do.

| A member leaves | Verdict |
|---|---|
| when its round trips are long | Not built. A network that is slow or overloaded throughout would lose every member. |
| at once, if most others say that theirs are short | Not built. Three replicas behind one bad link would leave together. |
| **likewise, but as a member on a [thin link](measuring-the-uplink.md) does** | Taken. It waits until no fellow has gone for a minute and all eight stay, which among naps can outlast the slow spell. |

A member that is short of upload stays, since its queues may be those of a crowd that needs it. That was first judged by whether it marks its answers.
But [long round trips mark them too](shedding-together.md), so the slow link itself kept the member from leaving, in at least 18 seeds of 20. Only the upload counts now, and it leaves in all 20.

**Live searches back off.** A feed reads all of its shards at each turn while one is flagged, so its pauses now double up to 12 s. Under strain, a stream that reads from holders does so every 3 s.
This was built (b1712bc6) and removed. It gained nothing beyond noise, and with it one of 14 feeds on a thin link starved in 2 of 6 seeds, against 1 without it.
The prototype always waited 3 s, which delays news in a calm network for nothing.

## What they gain

Each row adds one change. Cells are seeds 21, 22 and 23, in virtual time, and waits and flags are for ordinary links.

    murmur-lab run phones --mode virtual --peers 1000 --load 1 --seed S --for 60s --posts FILE \
        --set data=20 --set warmup=30s --set settle=1s --set audit=off

| | One word, p99, ms | Flagged, % | Whole at 700 ms, % | Saved, p50, ms | The feed, MB an hour |
|---|--:|--:|--:|--:|--:|
| Before | 1,130; 523; 1,150 | 4.1; 0.9; 5.5 | 64; 73; 87 | 1,161; 869; 1,362 | 48; 55; 35 |
| [Quicker reads](rare-words.md) | 1,146; 475; 1,150 | 3.5; 1.2; 4.6 | 70; 67; 87 | 1,250; 823; 1,196 | 9; 102; 43 |
| Slow clients keep tickets | 1,150; 519; 841 | 3.0; 1.4; 4.0 | 77; 74; 100 | 1,231; 963; 1,232 | 45; 10; 105 |
| Slow members leave | 1,150; 488; 624 | 4.0; 1.4; 4.1 | 79; 79; 97 | 1,166; 942; 868 | 9; 93; 135 |
| Live searches back off | 1,150; 474; 932 | 3.0; 1.2; 4.0 | 79; 70; 100 | 1,195; 814; 1,080 | 9; 97; 194 |

Only the ticket's gain is clear, at 7 to 13 points of whole answers with each seed. The last two rows are within the noise. A run of 90 s gives few members the calm minute that leaving takes, and a longer one was not made.
The goals of 550 ms, 0.5% flagged and 95% whole are missed. The flags on ordinary links were not traced.

## The feed

A run has one such feed, and its cost is luck: about 9 MB an hour if it rests throughout, and up to twenty times that if not. In two traced runs it rested until one of its 30 shards could fill only three of its four watches.
It then gave up all 120, and read every shard at each turn. Backing off helps only while those reads fail.

The cure would be to keep the other shards' watches, and to read the one shard alone. That was not built. Resting on three watches was rejected, since three liars could then hold back news without the stream saying `unavailable`.
