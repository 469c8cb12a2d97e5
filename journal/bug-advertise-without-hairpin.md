# A LAN that advertises what it cannot reach stops saving

Open. From the manual's own warning.

**How it shows.** Three members on a LAN restart with `--advertise`, and their router does not let them reach its public address. Nothing is saved again.

**One cause.** A member whose advertised port is another than its own no longer tests the address that it has (`candidates` in `reach/address.go`).

**A failed attempt.** Keeping a private address among the candidates cured restarts that come together, in 5 runs of 5. With all stopped and then started 40 s apart, while outsiders try to join, it failed in every run, so it was left out.
A guess, not checked: a founder that is not yet whole lets outsiders in, and their knocks pass its advertised address.

**Test.** `TestKnownBugALANStopsSavingIfItCannotReachWhatItAdvertises`.
