# Which mechanisms could go

## The problem

Since 4aacf34 the peer had grown from 63,000 lines to 77,500, without tests or the lab. New features are about a third of that.
We looked for dead code, for logic written twice, and for mechanisms that newer designs had made needless.

## Code

We guessed at thousands of lines, and found about 200.

| Search | Found |
|---|---|
| `deadcode`, and a count of each name's readers and writers | About 40 lines, with one field on the wire and one allowance for peers of an older wire |
| Runs of equal lines | Nearly all are imports, constants and struct fields. |
| Functions of the same shape, and reading | Waits on a context, groups of goroutines, reads of one stored value, bodies of requests, and three loops over pages. Each is now written once. |

A shared wait saves three lines where it is called and costs one for its import, so package `async` hardly shortens anything.

Migrations need the private types of what they migrate. So they are in an `upgrade.go` in each of five packages, and not in one package.

## Mechanisms

These are single runs in virtual time, with the one rule switched off and nothing else changed.

### A third sender on a slow link

It [gained little](../decisions/read-path.md) even before contacts started reads.

    murmur-lab run storm --mode virtual --peers 400 --load 3 --for 40s --seed S --posts FILE \
      --set data=20 --set warmup=20s --set lead-in=5s --set settle=10s --set event=none

| About 3,650 searches | With: p50 / p99, ms | kB | `partial` | Without: p50 / p99, ms | kB | `partial` |
|---|--:|--:|--:|--:|--:|--:|
| Seed 1 | 133 / 294 | 32.1 | 7 | 134 / 281 | 31.8 | 8 |
| Seed 2 | 139 / 342 | 34.4 | 24 | 139 / 344 | 33.4 | 31 |
| Seed 3 | 135 / 297 | 34.0 | 1 | 134 / 275 | 32.0 | 3 |

Every run kept the promises. The rule costs 1 kB a search and saves no time. But each seed flagged more answers without it, 42 against 32 in all, and that may be chance.
It stays until a larger run, and one of `phones`, can tell. It is only a few lines.

### Outlines

The same command with the event, `--load 6 --for 20s --set warmup=15s --set lead-in=3s`, on seed 1:

| p50 / p99, ms | Hot tag | Hot tag plus a word | kB | Answers that lack a due post, of 3,565 |
|---|--:|--:|--:|--:|
| With | 107 / 334 | 138 / 382 | 30.8 | 0 |
| Without | 108 / 316 | 136 / 324 | 31.0 | 1, flagged |

This shows no gain, but the tag had about 50 searches a second, and a home counts as swamped from 100. Outlines and their keepers are for
thousands, which needs a run of 100,000 peers. They stay, and are [still unmeasured](../decisions/signed-pages.md#what-stays) there.

### Not run again

Gists, seeds and ranks [earn their place](../decisions/quicker-posts.md). The outer tree and the tree of long pages stay [by reasoning](../decisions/signed-pages.md#what-stays).
Trials and bans are the only defence against [three replicas that will not serve](../decisions/serving.md).
