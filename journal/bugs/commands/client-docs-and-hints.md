# Four places where the docs promised what the clients do not do

**Found by** an independent, model-run test of the clients. Each failed with a message, and only the text changed.

- `murmur identity export` refuses on a peer that has no identity, so that a backup cannot make the secret that it is to save. Both releases made one, and the changelog now gives the step.
- The second release's `search --follow` sends a `limit`, which the live route now refuses. The changelog says to upgrade the commands with their peer.
- `Peer.Addr` was said to be an address to join. With the default `Listen` it names no host.
- "Tweets from the API" means a list of them. The envelope of a reply, with `data` and `meta`, is not read.
