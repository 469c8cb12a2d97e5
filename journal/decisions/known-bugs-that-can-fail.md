# Tests of known bugs that can fail

**The problem.** Thirty tests used `knownbug.Sometimes`, which passed whether its bug showed, was gone or had grown. The list of known issues could thus be wrong in either direction.

## Options

| Option | Verdict |
|---|---|
| Pin a seed that shows the bug | Any change to the code is in effect a new seed. |
| Always run N tries, and bound the share that show it | N times the cost, and some tries take a minute. |
| Assert plainly whatever twenty seeds pass | Two such bugs then showed within 29 seeds. |
| **Stop at the first try that shows it, and bound the harm in each** | Chosen, as `InOneOf`. It costs 1/p tries, however many are allowed. |

The bound is mostly the remedy that the list names: the flag must end with room on the disk, a return, a retirement or a day. Otherwise it is two to five times the usual figure.
Three lying contacts and `chown` have no bound, since those bugs have no degrees. The uneven copy must still be whole and sent once.

## Rates

These are from about 18 seeds of each test. Most others showed in every try, and get three to eight. The four that take most of a minute or more had only a few seeds.

| Bug | Tries that showed it | Allowed | All miss, computed from that rate |
|---|--:|--:|--:|
| Machines are replaced quickly | 18 of 272 | 300 | 1e-9 |
| A death while subnets change | 18 of 105 | 90 | 4e-8 |
| People by one letter | 17 of 65 | 40 | 5e-6 |
| The last of 200 joins late | 24 of 27 | 12 | 4e-12 |
| An uneven copy with no budget | 18 of 50 | 40 | 2e-8 |
| A post is overtaken on a starved machine | 18 of 42 | 25 | 8e-7 |
| Long pages at strained relays | 18 of 23 | 15 | 1e-10 |

Keys do not change between tries. A change to how peers draw them can make a bug that depends on places seem gone.

Five were too rare to wait for. Each has a case that presses on the cause, and the first four keep their former case with its hard limits.

| Bug | Showed in | Now |
|---|---|---|
| A relay passes a long page on | 1 of 29 | The reader asks every member, so it meets an idle one. |
| Overfull lanes fetch eight times their results | 1 of 29 | They always fetch about seven times, and that is the entry. |
| The last of 200 joins after 8 s | 0 of 28 | Links lose 8%; at 4% it was 17 of 60. Loss is not the whole cause, as first guessed: 2 of 12 were late with none. |
| A burst flags searches at 64 kbit/s | 16 of 228 | At 48 it is 45 of 58. |
| A starved machine answers late | 0 of 3 | A fix had outdated the case. One signature now takes longer than the promise. |

## What that found

- A restored peer that was said to be cut off for 45 s stayed so for the 15 minutes that were watched, and so did both of its fellows. With other keys it recovers. The cause was not traced.
- [Early appeals had slowed long posts](../measurements/posts-at-full-size.md#a-fellow-delivers). At 128 kbit/s with a short queue ten took 142 s on every seed, which the soft limit of 90 s let pass. They now take 67.
