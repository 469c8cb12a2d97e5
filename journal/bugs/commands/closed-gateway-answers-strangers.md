# A closed network's gateway answered any program

**Found by** a model's reading of the project's own documents.

**How it showed.** A program with no invitation searched a closed network through a member's gateway.

**Cause.** The checks of origin and host bind only browsers.

**Fix.** In a closed network every path begins with a random token, which is kept in the peer's folder.
A header would have needed a change to each app and a preflight for each request. The network's secret would have let a reader join as a storing peer, and cannot be changed.

**Cost.** The apps of a closed network must be given the new URL. A proxy's log of paths holds the token.

**Test.** `TestAClosedNetworksGatewayAnswersOnlyUnderItsToken`. `TestTheExampleAppShowsAThreadThroughAGateway` uses such a URL in a browser.
