# Dead live searches locked their address out of a gateway

**Found by** an independent, model-run trial of public reports.

**How it showed.** Four streams lost their connections without a close. Every new one from that address got 429, for the 420 s watched.

**Cause.** A write succeeds while the kernel can buffer it, and Linux retries for about a quarter of an hour.

**Fix.** On Linux the listener sets `TCP_USER_TIMEOUT` to 30 s. A stream sends something every 15 s, so a dead one ends within about 45 s.

**What is left.** Behind a proxy, and on other systems, their own timeout decides. Letting a fifth stream replace the oldest would work everywhere, but five people behind one address would then keep ending each other's.

**Cost.** A caller that acknowledges nothing for 30 s must connect again.

**Test.** `TestTheKernelSoonGivesUpOnACallerThatHasVanished` checks that a connection has the option. Dropping its packets takes root.
