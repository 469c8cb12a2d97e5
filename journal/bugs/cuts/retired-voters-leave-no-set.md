# A large network's range saved nothing after its voters were retired

**Found by** the lab's stories of sleepers, under the rules of large networks: two of the first twelve seeds.

**How it showed.** Eight neighbours of twelve died, and the other four retired them. Every new post was still pending five minutes later (`murmur-lab run naps --seed 22 --set shrunken=on`).

**Cause.** A re-formed set may save there if most of a set that it has passed over is retired. Where eight or nine voters are lost, at most one survivor knew the set, and one peer's word is not taken. So the new set had passed over none.

**Fix.** It also goes by the baseline: five retired members between the range and its last replica, and fewer than three others that have left that arc within the day.

**Why the lab had missed it.** Its operators retired only after the traffic had ended, nobody slept before a cut, and only networks of 200 peers had these rules.

**What is left.** Three more absentees on that arc, who are not retired, still stop its writes for a day.

**Test.** `TestASampleOfNapSchedules`.
