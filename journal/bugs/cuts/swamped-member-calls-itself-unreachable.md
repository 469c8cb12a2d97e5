# A swamped member called itself unreachable

**Found by** an independent, model-run test of the lab.

**How it showed.** In a crowd on 800 peers with no NAT, two members became `client not_reachable` while their sets lacked a quorum.

**Cause.** A peer with no upload for an answer refuses a request before it reads it. A test of reachability goes by the knocks that were read, so it found silence. Three such tests follow each other within seconds, inside one overload.

**Fix.** A test that has not passed is void if the peer refused any request meanwhile. It is then repeated within 16 s.

**Rejected on paper.** Voiding a test whenever the peer is short of upload: its own searches could then hide a new NAT. Reading knocks that cannot be answered: anybody could then make a peer keep exchanges at no cost to any share.

**Cost.** A member that comes behind a NAT, and refuses familiar peers' requests in every test, goes on storing until that ends or its neighbours evict it.

**Test.** `TestAMemberThatHasNoUploadForKnocksGoesOnStoring`, which failed after three tests before.
