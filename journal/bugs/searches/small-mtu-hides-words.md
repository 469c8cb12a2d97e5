# A path that dropped large packets lost some pages for good

From the list of known issues, with a script on real processes.

**How it showed.** Where packets of over 1,124 bytes vanished, 4 of 20 pages failed every time.

**Cause.** A message's size fixes that of its pieces, so every resend was as large.

**Fix.** After two tries without progress, either end sends its sealed datagrams in halves, and keeps to the form that works for the rest of the message.
The forms take turns until then, so an earlier release, which ignores halves, still gets every other resend.

**Rejected.** Smaller pieces for all need a new wire version. So does a size for each call, since a set of pieces has 64 bits.

**Cost.** 48 bytes for a halved datagram over IPv4. Nothing is remembered between messages: at a round trip of 80 ms, a page takes 690 ms on such a path.

**Test.** `TestMessagesCrossAPathThatDropsLargePackets`.
