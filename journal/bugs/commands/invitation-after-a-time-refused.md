# An invitation was refused if the text around it began with a time

**Found by** an independent, model-run test of the operator's tools and the disk.

**How it showed.** `10:30, Ana wrote: murmurinvite…` on standard input gave "found no invitation". And `--join INVITATION,HOST:PORT` lost its address.

**Cause.** Only the start of a text decided whether it was a list of addresses or an invitation.

**Fix.** A text whose invitation has the right checksum holds one. A flag is cut at its commas unless that would leave pieces of a message, and standard input is never cut.

**Cost.** None.

**Test.** `TestJoinTellsAMessageFromAList`.
