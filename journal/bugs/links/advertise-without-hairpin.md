# A LAN that advertised what it could not reach stopped saving

**Found by** a run of processes, after which the manual only warned of it.

**How it showed.** Three members on a LAN restarted with `--advertise`, and their router did not let them reach its public address. Nothing was saved again.

**Causes.** A member whose advertised port was another than its own no longer tested the address that it had, and never did once it had resigned.
And a founder that is not yet whole greets outsiders, and then had them knock at its fellows' private addresses. They failed, which passed for a NAT.

**Fix.** A peer that advertises a public address also tries the private one that it last had. Visitors on public addresses do not knock for a member on a private one. Members on public addresses still do.

**What failed.** The first half alone cured restarts that come together, but not starts 40 s apart while outsiders try to join.

**Cost.** One more address to test, where the advertised one fails. Such a network stays closed to outsiders.

**Test.** `TestALANKeepsSavingIfItCannotReachWhatItAdvertises`.
