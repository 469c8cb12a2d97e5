# Telling three old disks from three restarts

**Problem.** A harness that shares nothing with the lab restored three replicas together from copies 8 s old (e48a26f). Ten whole answers then lacked a
saved post, which only those three had acknowledged. A set without a steady majority is renewed by all five of its members. That is right after a cut of power,
and wrong after three rollbacks. The lab had missed it, because `disk-old` strikes one replica at a time, and so does the model.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Flag every restart of three | Sound, but each cut of power would leave a network `partial` for a day. |
| Notice a copy by its inode or dates | It differs by system, misses a volume's snapshot, and mistakes a move to another disk for a rollback. |
| Tell a fellow before each acknowledgement | It closes the last seconds too, at a round trip more for every write. It still cannot see five rollbacks. |
| One counter that fellows remember | A restored peer that copies for a while and restarts again overtakes its old count. |
| **Stamps for each run, and fellows report the runs that they trust** | Kept. |

## Choices within it

- **Reports list trust, not blame.** A list of culprits is empty until its sender has heard from the restarted peer, and others could renew on it meanwhile. A trusted
  run that is not the present one objects by itself, so there is no race.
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

A steady peer's poll grows by about 12 bytes.

## What cannot be seen

If no fellow has kept a stamp later than the copy, every surviving bit is the same as in a world where the lost post was never written. That is so when all five go back, or when the copies
are from after the last poll. No rule can flag those cases without flagging every restart.
