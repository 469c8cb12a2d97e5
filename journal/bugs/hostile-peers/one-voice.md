Partly replaced by [signed pages](../../decisions/signed-pages.md): relays no longer have voices.

# One or two hostile peers could make a quorum

The first case was found by an earlier model-run check, and the last two while looking for more of its kind. [A fourth](remembered-routes-two-responders.md) has its own entry.

**How it showed.**

1. One lying contact named relays, of which some were hostile replicas. The first page was checked against others. For the second, the reader gave the suspects
   among those relays a sponsor of their own, so the contact had two voices, and an empty page was believed.
2. A quorum was a majority of the longest route. In a network of up to nine, a route of three is plausible, so two lying contacts made two answers a quorum
   while the honest ones were late. One contact did so alone if no other answered at all.
3. Two contacts' outlines ended a search, or stood in for a home, once a third contact was late.

**Cause.** Each count rested on what the suspects had said themselves.

**Fix.** A suspect's sponsor keeps one voice for all of its relays. A quorum is never less than a majority of the members that the peer itself reckons with, up to five.
An outline takes three contacts, which also removed the rules for a third that disagrees or is awaited.

**Cost.** With fewer than three outlines a reader reads the home, or a common word's past, as it does with none. A peer that does not store reckons by the last two minutes'
reports, so its answers can be flagged for that long after its network has shrunk to one or two members.

**Tests.** `TestTwoPeersMakeNoQuorumInAnyRoles` and `TestOneContactsRelaysStayOneVoiceForALaterPage`, both seeded, and `TestOnlyThreeOutlinesThatAgreeEndASearch`.
