# With one's own peer stalled, commands acted on a local network

Found by an independent, model-run test of the clients.

**How it showed.** While the member's peer was suspended and `murmur up` ran, `murmur post` said `saved`. The post was on the throwaway network.

**Cause.** The search for a peer went on to the next folder after any error, a timeout included.

**Fix.** It goes on only if the folder has no address or the connection is refused, and then says so if the member has a peer of their own.
`up --dir` likewise takes a stalled network for a running one.

**Test.** `TestAStalledOwnPeerIsNotReplacedByALocalNetwork`.
