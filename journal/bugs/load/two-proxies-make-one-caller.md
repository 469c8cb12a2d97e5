# Behind two proxies a gateway counted all callers as one

**Found by** a tester.

**How it showed.** With two named proxies in a row, all callers shared one caller's limits, and the log said nothing.

**Cause.** The caller was the last address in `X-Forwarded-For`, which was the outer proxy's.

**Fix.** The header is read from its end, for as long as the address that has spoken is a trusted proxy's.

**Cost.** A client on a trusted address can name any caller, as it could without a proxy. An outer proxy that is not named still counts as one caller, with no line in the log.

**Test.** `TestACallerBehindTwoProxiesIsTheFirstAddressThatIsNoProxys`.
