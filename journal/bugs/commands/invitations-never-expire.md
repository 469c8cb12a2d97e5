# An invitation opened a closed network for ever

**Found by** a model's reading of the project's own documents.

**How it showed.** Whoever found an invitation a year after it was used could join and read.

**Cause.** It held the network's secret.

**Fix.** It holds a ticket: an expiry 30 days ahead, and the secret's MAC of that. Any member can check one without state, so nobody need be in charge.
The member sends the secret in a sealed box for a new key of the joiner's. Sealed with the ticket alone, a recorded welcome would have opened to whoever found the invitation later.
An expired ticket gets no byte back, as any stranger. So the joiner tells by its own clock, once nobody has answered.

**Cost.** An earlier release can neither use a new invitation nor answer one. A script that sets up machines needs a new one each month.

**What is left.** Whoever has the secret keeps it: a former member, or the finder of an earlier release's invitation. Members prove nothing else, so no peer can tell them from one that was away while a new secret was handed out.

**Tests.** `TestAnInvitationExpiresAndItsMembersStay`, `TestATicketCannotBeProlongedOrItsHelloRedirected`. Expected to fail: `TestKnownBugAnEarlierReleasesInvitationNeverExpires`.
