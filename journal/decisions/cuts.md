Partly replaced by [majorities](majorities.md): the shares of 72% and 40%, and two sides that both save.

# No wrong answer through a sequence of cuts

**Problem.** An outside check of 8135c49 on real processes got unflagged wrong answers from five sequences: a cut that grows, two arcs that heal, a
partial heal, the rate in a split, and flags that outlast their cause. [Sequences of cuts](cut-schedules.md) in the lab then failed 38 of 70 seeds, and
added bridged cuts to the list. That entry says why the older schedules had missed them all.

They had two causes. Each peer judged itself against a baseline of its own, and nothing tied one peer's to another's. And after a split, merging
meant "16 ranks to each side, until 15 s of calm", which is a guess at who holds what.

Two facts shaped the answer. Ordinary changes of a set were already safe without any standing, since they go through a majority of the old set. Only
re-forming needs an arbiter. And the two rules are separate: *exclusion* while the cut lasts, and *discovery* of unknown sets afterwards.

## Who may confirm in a split

Both were built. The second is 20d7263, removed in 9402c61. It is only the confirming half of that design: a minority's writes stay in the outbox, and are not made findable.

| | Both sides with 40%, each with half of the rate (kept) | Only a majority, with the whole rate |
|---|--:|--:|
| Median time to save in `halves`, seeds 1 to 4 | 0.4, 19, 17, 15 s | 7, 55, 49, 23 s |
| The same in `moving` | 17, 25, 29, 21 s | 39, 43, 27, 25 s |
| Fault schedules 68, 77 and 118, which lose half of the peers for good | pass | 79, 43 and 9 writes never saved |
| Wrong answers | none | none |

    murmur-lab run cuts --seed S --peers 30 --set cuts=STORY

The majority design looked simpler, and is not. A side that loses its majority to a moving cut leaves sets behind just the same, so it needs all of the
discovery below. It saves only the rationing, which is 50 lines, and it turns the loss of half of the peers into a day without writes.

## Exclusion

| Option | Verdict |
|---|---|
| Numbered baselines, and the later one wins | The starting guess; not built. Tables differ from peer to peer, so the numbers must be local rounds. Along a frozen arc they form a staircase, and after the heal no peer has 72% within one step of itself. They also need a sync every round. |
| A small jury for each peer or range | Exact, with no sampling. But with 16 jurors, losing a quarter of the network leaves 37% of peers without their share, for a day (computed). Sharp shares need large electorates. |
| One committee for the network | Its members are special, and its signatures would cost every peer about 4 kbit/s (estimated). |
| **Each member's entry and exit is a motion, and votes are mutual** | Kept (6c31c5f). It has no counter to drift, and rides on the digests that were sent anyway. |

In the storm on 500 peers (virtual time, seed 3), upkeep rose from 1,181 to 1,303 bytes a peer a second, and idle upkeep from 7.1 to 7.2 kbit/s. Waits and
flags did not move. A split is dear: about 70 kbit/s a peer on 30 peers, mostly ballots resent to the silent side.

## Discovery

| Option | Verdict |
|---|---|
| Holders hand their records over by lookup | It moves the data, but cannot end the flag: the present replicas do not know whom to wait for. |
| Every re-forming is gossiped as a fact | It must reach a third of the table before the first write, which doubles a stall that the storm has several times a second. |
| More ranks | Hides the case until the network is larger. |
| **A roll call, as far as members who were in the baseline throughout** | Kept. The count of ranks limits who may *save* in a split, so it costs time and never an answer. |

The roll call needs no witness to remember a set, only to still have its data. That also ended the flags that outlasted their cause, which were owed sets whose members had
forgotten them. Its price: three members near a range that never return from a split flag it for a day, even if they were merely switched off. Excusing those whom no
returned peer has heard from is unsafe where a whole side's neighbourhood is the part that is missing.

## Wrong guesses

The lab found these:

- A peer that had just found the split renewed on a fellow's report from a second before, which cleared its break. Fellows then cleared each other in a ring.
- Borrowers lent each other a split for ever, on time that they took from whole peers.
- A census stopped at the last vote that its level needed, so one dissent failed every motion. Dead members piled up until the peer was split.
- Rationing by slot number met writers that pick slots at random. They are now told the ration.
- Half of the rate was too little to give a side that leaves no room for a rival, or one that has merged again.
- In a network that is forming, voters answer a millisecond before they have seated the asker. That looked like a split.

A second reader, with Spin and a random driver of the Go rules, found eleven more before any run did. The chief ones:

- A joiner counts on one side and is unknown on the other. So a member weighs against being whole from when it is listed.
- Two voters that have struck each other make a side for a third that has struck neither.
- In a bridged cut both sides are whole, and the lawful set can lie beyond the re-formed one.
- An eviction is agreed while the evicted peer is still whole on earlier votes.
- A quick sample of 48 finds a side of 58% whole once in fifty censuses.

"At most two silent" was the worst of it. It keeps three of five whole, and has none of the slack that 72% leaves. It let a baseline shrink from five to three to two,
faster than the shares overlap. Four of 4,000 random stories on five to eight peers were unsafe, and each rule that followed removed a kind.
[Two were left](worst-baseline.md), and had another cause.

## The rate

A re-formed set cannot know what the lost one granted in its last seconds. Reserving slots needs an overlap that a set with no survivor does not have, and borrowing from the next
period breaks the bound over a short span. So it grants nothing until the period ends. That keeps the promise, and can hold an author for longer than the 60 s that we aim for.

## What 300 fresh sequences found

The first hundred had passed. The next two hundred, and reruns after later changes, found five more faults. Four needed 200 peers or a rename.

| Seeds | Fault | Cure |
|---|---|---|
| 114, 116 | Beyond its table a roll call follows each member's list of the next ones. A list taken just after the heal lacked members that others named as lost, so they were never asked. | The member that passed over them is asked again. |
| 217 | **A wrong answer, from a cure for something else.** A peer whose voters had long been whole was allowed to borrow from them. At the edge of a cut along a large ring they are rightly whole, for their own arcs. | It does so only where tables hold the whole ring. |
| 13, 163, 213, 214, 264 | The sides widened their tables during the split, and far members were "entering" for each other ever after. Nobody was whole again. | 6043beb |
| 13, 202 | **A wrong answer.** A rename was saved on one side, and the other side's version showed under its name until the author's shard had merged. | A profile stays pending while that shard is partial. Checking each result there would add two round trips to every search for people. |
| 130 | A range owed more than 32 sets, so its history was cut, and no roll call can end its mark. | [A pool of their members](worst-baseline.md#owed-sets-that-do-not-fit). |

The random driver had only tables that hold the whole ring, which is why it missed the second and third.

## The run under load

`run faults --peers 200 --load 20 --for 10m` was first run on these rules at 177dbce, which was too late, and it fails. No answer was silently wrong. But from the second minute on, after a loss of all power and
of half of the peers, nearly every answer was flagged. Seven posts in ten were never saved, and 162 of 400 peers were still catching up at the end. The 400 processes shared one disk, the CPUs were 71% used, and the lab calls the run starved.

We listed four suspects: dead peers that every roll call misses, a post's wait for its author's shard, the roll calls' own copying, and syncs of the baseline. None was the main cause.
In virtual time the same faults kept the promises, so we blamed the processor, which was wrong too. The run then failed in the same way with 50 processes on a machine that had a quarter of its CPU to spare,
and there we at last asked the peers for their status. A third of them had become clients.

A peer that has restarted asks for *disguised* knocks, which leave from a further port of the helper's. The lab's relay knew a process by its one port, and dropped everything else. So each
peer that tested itself within two minutes of a start concluded that it was behind NAT, and left the ring. The network lost a third of its members for good, on top of the faults, and rightly flagged the rest.
Peers in one process have no further port and never disguise a knock, so no schedule could show it. The relay now carries those packets, and flags in that run of 50 fell from 95% of the answers to 42% over the same six minutes.

The lesson is to look at a failing peer before theorising about it. The status page had named the problem all along.

That was not all. With 200 processes the run still fails at c1c4ccd, with 8,082 posts pending, though no peer becomes a client and no answer is late. The backlog begins near 290 s, while the network
doubles under a spell of bad packets, and never drains. A packed run with the same faults does the same. Its median strain stays at 0.3, so writers yield to a little under the rate at which they post,
while appeals and offers take 90 kbit/s of the mean peer and few peers are short. In virtual time at bd3a942 the strain at that point was 0.05, so this is probably new with the scheduler, the wider appeals or the fourth replica. It has not been bisected.

Tried, and not committed: no appeals while strained, together with leaving offers out of the strain. The backlog grew as before, and the run was stopped after nine minutes.

Records of real processes also showed a pending post saved on one side of a growing cut and its delete on the other. [Recalls](admission.md) cured that.
