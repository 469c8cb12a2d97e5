# A refutation stays near its member

**Problem.** A member answers any vote against it with a new record, and every table that lists it fetched and verified that. With 5% hostile peers, a full table saw 9 to 18 of those a second, against 1.6 returns from naps.

**Change.** Beyond 64 ranks, tables compare a member's key and address, and not its incarnation. Nothing that far away uses one: evictions come there without votes, and are checked by a ping.

    murmur-lab run storm --mode virtual --peers 600 --for 20s --load 0.1 --seed 7 --set full-tables=on \
        --set nat=0% --set event=none --set data=0 --set warmup=40s --set lead-in=0s

| One run each, tables of 530 | Before | After |
|---|--:|--:|
| Upkeep of a storing peer, kbit/s | 35.0 | 27.8 |
| Exchanges, bytes a second | 888 | 495 |
| Digests, calls a second | 3.5 | 2.5 |

**Set aside by reasoning: one bit for a nap.** A prototype with no pings took upkeep from 32 to 25 kbit/s without liars. But one lying partner could then take a term's holders out of an honest contact's table, which makes that contact a liar too.
Demanding two partners doubles the time for which sleepers stay in routes.
