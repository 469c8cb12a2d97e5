# Telling three old disks from three restarts

**Problem.** A harness that shares nothing with the lab restored three replicas together from copies 8 s old (e48a26f). Ten whole answers then lacked a
saved post, which only those three had acknowledged. A set without a steady majority is renewed by all five of its members. That is right after a cut of power,
and wrong after three rollbacks. The lab had missed it, because `disk-old` strikes one replica at a time, and so does the model.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Flag every restart of three | Sound, but each cut of power would leave a network `partial` for a day. |
| Notice a copy by its inode or dates | It differs by system, misses a volume's snapshot, and mistakes a move to another disk for a rollback. |
| Tell a fellow before each acknowledgement | It closes the last seconds too, at a round trip more for every write. It still cannot see five rollbacks. |
| One counter that fellows remember | A restored peer that copies for a while and restarts again overtakes its old count. |
| Stamps for each run, and each fellow reports the runs that it trusts | Built (f9d09a3) and replaced: see below. |
| **Stamps for each run, and the renewing peer judges them stretch by stretch** | Kept. |

## The wrong guess

Trust was first one bit for a whole peer, restored once it had caught up everywhere. But a peer with one range in doubt never has. The second harness restored three, and a
minute later restarted all 12 storing peers with no disk touched. The flagged share of terms went from 6% to 83%. A fellow could also withhold trust just because the restarted peer had no reason to poll it.

Now each stretch keeps the run in which it last caught up, and a fellow keeps the run in which it saw the disk fall back. The peer that renews polls both anyway, and compares the two.

## Choices within it

- **Stamps are sent only in need.** They change every second, so they would defeat the digest that keeps a quiet poll small. A report without them does not count towards all five.
- **One old disk among three restarts is enough to flag.** One alone loses nothing, but the other two may have gone back unseen. The price is a day of `partial` on five ranges
  when a cut of power and a restore coincide.
- **Only the set's members may object.** They could already spoil a renewal by all five through silence, so a liar gains nothing.
- **An idle peer stamps too.** Otherwise last week's copy of a quiet range would equal its disk up to the one post that is lost.

## Result

    murmur-lab run faults --mode virtual --peers 24 --load 40 --for 90s --seed S --set data=10 \
        --set faults=disk-old-three --set beyond=on --set fault-gap=40s

| | Seeds | Runs with a silent gap |
|---|---|--:|
| Without the rule | 11 to 30 | 16, three of them with a deleted post back as well |
| With it | 11 to 30 | 0 |
| With it, and `power-all,pause,cut` besides | 31 to 50 | 0 |

A steady peer's poll grows by about 12 bytes, and its reply by one.

## What cannot be seen

If no fellow has kept a stamp later than the copy, every surviving bit is the same as in a world where the lost post was never written. That is so when all five go back, or when the copies
are from after the last poll. No rule can flag those cases without flagging every restart.
