# A newcomer whose only seed died in mid-join never joined

**Found by** the lab's fault schedule 7019, on 934f806. Later builds draw another run from that seed, and pass.

**How it showed.** The seed answered the newcomer's greeting and then died for good. The newcomer's answers stayed flagged and its posts pending.

**Cause.** The greeting named no other member. A newcomer learnt of those only from its first lookup, which comes after its test of reachability.

**Fix.** The greeting names two of the seed's contacts. A peer that has no contact but its seeds greets those when no seed answers.

**Cost.** An added field of about 90 bytes in each greeting. In the test a client has its contacts 10 s after the seed's death, and a storing peer is a member after 37 s.

**Left.** A seed that dies before it has answered, or that runs an earlier release, has told the newcomer nothing. The two are not saved, so a restart in those seconds forgets them. `--join` takes several seeds.

**Test.** `TestAJoinerGoesOnIfItsOnlySeedDiesJustAfterItsGreeting`.
