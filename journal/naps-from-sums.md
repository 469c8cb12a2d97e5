# Naps from a digest's sums

**Problem.** On 100,000 peers a storing peer's upkeep was 52 kbit/s, for a target of 20. We counted it by method and by caller, in virtual time.

    murmur-lab run storm --mode virtual --peers 1800 --for 30s --load 0.1 --seed 7 --posts posts.jsonl.gz --set full-tables=on \
        --set nat=0% --set event=none --set data=0 --set warmup=60s

Digests and censuses took 13.9 kbit/s, polls 13.1, exchanges 7.1, pings 4.9 and pushes 0.9. Exchanges and pings are what grows with the table. Each nap cost every table within reach
an exchange of tags and a ping as it began, and an exchange, a record and a signature check as it ended.

**Change.** A digest's reply already has a 16-bit sum for each part of about ten members. If the partner has lost one of those, its sum differs by that member's hash, and likewise if it has one again that we remember as gone.
So the asker tries its dozen candidates, and then their pairs, and exchanges only the parts that this does not explain. The wire is unchanged. A chance match, one in a thousand such parts, is undone in a later round, whose salt differs.

| Option | Verdict |
|---|---|
| One bit for each member, awake or asleep | It needs all tables to agree on who the sleepers are, though they forget them at different times and a newcomer knows none. |
| A list of each partner's recent changes | It is 100 bytes more in each far reply, and the sums must still be compared. |
| Believe only two partners | It doubles the time for which sleepers stay in routes. |
| Sums, with a ping for each | It keeps the pings, which are first contacts and so cost a key agreement each. |
| **Sums, with a ping only where a lie would matter** | Chosen |

A lie matters if it takes several of one term's holders out of a contact's table. So a nap is believed only if no other within seven ranks is under 15 s old, and if the reply has few.
Belief flows only outwards from the member, or a lie could circle for ever. A claim that undoes a recent change is settled by a ping, so the next honest partner that is nearer puts a lie right.

**What failed.** At first every contrary claim was pinged, and pings fell only from 0.36 to 0.29 a second on 500 peers. Over half were for partners that were nearer than we, but had not heard yet.
Ignoring those for a while would give a lie that long to spread. So an entry notes how near its informant was, and only partners further off are ignored, for 15 s. That left 0.22.

Prepared tables used to lack the sleepers altogether, so in a short run every return was a stranger's. They now remember the distant ones, as a table that has run for five minutes does.

## Figures

With `--peers 500 --for 40s --set warmup=50s`, one run each. Runs of one build differ by about 1 kbit/s, so each row gives the line that its change acts on.

| Change | Before | After |
|---|---|---|
| Naps from sums | 0.57 pulls and 0.36 pings for naps a second | 0.31 and 0.22 |
| [False accusers](false-accusers.md) | 0.30 greetings a second, and 98 bytes of roll calls | 0.20 and 62 |
| A silent peer's backoff carries over to the next call | 3.3 packets a ping, and 2.40 a poll | 2.7 and 2.27 |
| Reports abridge their peers | 348 bytes of changed reports a second | 215 |
