# Any web page could read a closed network through a gateway

**Found by** an independent, model-run trial of public reports.

**How it showed.** A member of a closed network ran a gateway on 127.0.0.1. In Chromium, a page of an unrelated site searched it and read another member's post.

**Cause.** The gateway sent `Access-Control-Allow-Origin: *` to everyone, and checked neither `Origin` nor `Host`. The advice to keep it on the LAN was no help, since members' browsers are on that LAN.

**Fix.** In a closed network it refuses, before any route runs, every origin and host that the operator has not named. Leaving out the header would not do: a write needs no preflight, and after DNS rebinding a page needs no header. Requests that another site embeds have no origin, and are known by `Sec-Fetch-Site`.
`localhost` counts only from the same machine, so a gateway on all addresses answers no stranger until a host is named.

**Cost.** Operators of closed networks must add `--gateway-origin`, and perhaps `--gateway-host`.

**What was left.** A program that reached it under a named host was answered, until it [needed a token](../commands/closed-gateway-answers-strangers.md).

**Test.** `TestAClosedNetworksGatewayAnswersOnlyTheSitesThatAreNamed` and `TestAnotherMachineIsAnsweredOnlyUnderANamedHost`. `TestTheExampleAppShowsAThreadThroughAGateway` uses named origins in a browser.
