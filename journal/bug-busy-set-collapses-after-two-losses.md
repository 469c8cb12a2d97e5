# A busy set that loses two replicas saves almost nothing

**Open.** **Found by** an independent, model-run test of a modified lab, in which a home stands for a lane: 100 peers at 400 kbit/s, with 55 posts a second on one word.

**How it shows.** In steps of 5 s from the first loss, one run saved 68, 59, 26, 7, 5, 11, 30, 35, 48, 91 and 189 posts a second. It kept the promises.

**Where the upload goes.** Just before the trough, the replicas spent about 200 kbit/s on reads and votes, and 55 on acknowledging writes. In it, other peers spent up to 160 on writers' lookups, and up to 100 on appeals.
Peers outside the set answered up to 280 requests in 5 s with "not mine".

**Tried,** by the finder, in single runs. A share for admissions halved the trough, but not the tail. A weight of 60 for storing was worse.
