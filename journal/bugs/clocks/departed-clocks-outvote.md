# Peers that had left kept their vote on the time

**Found by** an independent, model-run test of real processes with shifted clocks.

**How it showed.** Five peers had the right time. Five visitors with slow clocks came and went, one at a time. The five then lived ten minutes in the past:
searches found no saved post, and deletes gave 404. Separately, a client that joined through one wrong seed dated its first posts by that seed.

**Cause.** A sample left only when a sixteenth peer was heard, which in a small network is never. The own clock had no vote. And a join ended at the first sample.

**Fix.** A sample goes once its peer has been silent for 15 s and the rest have been heard twice over. The own clock wins a tie together with those that agree with it.
A join asks more members if its only sample disagrees with the own clock, and `Clock.Confirmed` tells callers whether the time rests on more than one clock.

The first rule also dropped members that were not asked, and [has been replaced](twins-confirm-a-wrong-clock.md).

**Rejected.** Ageing by time alone: an idle client hears a member every few minutes, and would be left with the word of one or two.
Dropping a sample at an eviction: clients hear of none.

**Cost.** A device with a wrong clock joins about two round trips later.

**Tests.** `TestPeersThatHaveLeftLoseTheirSay`, `TestAnIdlePeerKeepsItsSamples`, `TestOneWrongSeedDoesNotSetAJoinersTime`.
