# Any device on the LAN could fill a peer's memory

**Found by** an independent, model-run test of links.

**How it showed.** Another device answered the search for a UPnP router, and then sent an endless reply to `AddPortMapping`. For 24 MB sent, the peer grew from 5 MB to 728 MB.

**Cause.** The library's search believes whoever answers, fetches any URL through any proxy, and decodes a body of any length.

**Fix.** Only an answer from the default gateway is followed. Every request goes straight to that gateway, whatever host a URL or a redirect names, and a reply is cut off at 256 KiB.

**Rejected.** Giving the library a bounded HTTP client. That is a global, which a program that embeds the peer may use too. Its search would also still keep every datagram of two seconds, and it does not say who sent one. So the peer sends the search itself.

**Cost.** A router that is not the default gateway, or that answers from another of its addresses, is no longer found.

**Test.** `TestAnEndlessReplyIsCutOff`, `TestOnlyTheGatewayIsTakenForARouter` and `TestRequestsGoToTheGatewayWhateverHostItNames`.
