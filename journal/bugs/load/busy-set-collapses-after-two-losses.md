# A busy set that lost two replicas saved almost nothing

**Found by** an independent test of a modified lab, which modelled a lane of the run on 400,000 peers.

**How it showed.** A range takes 60 posts a second on 200 kbit/s, and keeps up. Two replicas die, 6 s apart. It then saved nothing for 40 s or more, until the posts stopped.

**Cause.** A replica with no upload for an acknowledgement dropped the write. Its fellows dropped others, so each had to copy from the rest, which costs several acknowledgements.
Leases wait for those copies, and without leases all writers try again. So a moment's shortage kept itself going.

**Fix.** Such a replica stores the write, and withholds only the answer.

| Trial, in virtual time | Seconds with nothing saved | Slowest post, s |
|---|--:|--:|
| Before, three seeds | 40 to 45 | 82 to 83 |
| A share of its own for requests to pull | 25 | 69 |
| Six times the weight for vital copies | 60 | 98 |
| A replica with no lease stores nothing | 65 | 111 |
| One with no lease stores nothing and is silent, three seeds | 0 to 40 | 74 to 96 |
| **Storing what is not answered,** two seeds | 0 to 5 | 31 to 42 |
| That, and silence without a lease, three seeds | 0 | 20 to 31 |

The last was not taken. Writers take silence for a swamped set, and would pause for up to 20 s after any lapse of leases in a strained network.

**Cost.** A swamped replica checks and stores every admitted write that reaches it, so a flare leaves more at its home. The run on 400,000 peers was not repeated.

**Test.** `TestABusySetThatLosesTwoReplicasGoesOnSaving`, which failed on three seeds of three, and passes on six.
