# NAT64 works only with the well-known prefix

**Open.** **Found by** the project's own documents.

**How it shows.** A device with no IPv4 reaches its seed under its network's own prefix, as DNS64 gives it. Members are listed by their IPv4 addresses, and it reaches none of those.

**Cause.** The transport translates with `64:ff9b::/96` alone.

**Not tried.** Learning the prefix from the seed's two addresses, or from `ipv4only.arpa`.

**Test.** `TestKnownBugNAT64NeedsTheWellKnownPrefix`.
