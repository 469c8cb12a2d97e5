Partly replaced by [the rule that only a majority goes on](../../decisions/majorities.md): halves now go on only if they retire each other.

# After a cut of over a day had healed, the sides met late or never

**Found by** repeating the tests.

**How it showed.** `TestFlagsEndWhenALongEvenSplitHeals` cuts fourteen peers into halves for 25 hours, and saves a post on each. Three minutes after the heal, a search
gave no result and no flag, in about one network of 400.

**Wrong guess.** That one post had slipped through [the visits](long-cut-loses-writes.md). The test stopped at its first gap, which hid that every post of the other side was lacking.

**Cause.** The sides had not met yet. Once a side has given up on the other, no census asks those members, and nothing else was meant to. They met by chance: a failed contact is pinged now and then
until it is replaced, and a peer looks up its own place every two minutes. Where no such contact was left, they never met, and each answered without the other's posts and without a flag for good.

**Fix.** A peer remembers the addresses of the members that it has lost, and pings them in turn: in every round if its side has started over, and otherwise every two minutes.
At most one side of a cut can go on without starting over, so some side always calls often.

| Of 60 such networks, searched every 3 s after the heal | Before | After |
|---|--:|--:|
| Wrong answers after 10 s | 57 | 0 |
| Wrong answers after 3 minutes | 2 | 0 |
| The last wrong answer | after over 200 s | after 4 s |

**Cost.** A ping every two minutes, or every 6 s after a start over, to an address that may never answer again. The list of lost members has an added field.
Sides that an earlier version has left apart remember no addresses. Restarting one peer with `--join` naming the other side merges them.

**Tests.** `TestSidesThatGaveEachOtherUpMeetWhenTheCutHeals` in `internal/overlay` takes the stale contacts away, and without the fix its sides were still apart after ten minutes.
`TestFlagsEndWhenALongEvenSplitHeals` demands the posts again.
