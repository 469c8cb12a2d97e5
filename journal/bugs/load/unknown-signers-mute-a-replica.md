# A flood of unknown signers muted a replica

**Fixed.** **Found by** counters of each member's bytes, in the small form of `tail-common` and in the small storm.

**How it showed.** A sound replica acknowledged nothing for 10 s at a time, so its set had one fewer to spare. It sent up to 91 kB a second of `vouch` calls.

**Cause.** A replica asks its contacts about the signers of a pass that it does not know. Those calls come out of Storing, and a peer's own calls may use a share's whole overdraft, where acknowledgements stop far sooner.
Anybody can invent signers. The comment on `Vouch` said that its caller must ration it, and none did. The door's rule for heavy senders counted only the answers, which were small or withheld.

**Fix.** A pass that fails counts against its sender (`upload/waste.go`). Beyond two, its writes are let in only as far as the budget has bytes to spare. A stranger counts as its socket, so new keys do not help.

| Rejected | Why |
|---|---|
| A list of forgers' keys, whose lookups go out of Spare | It was built, and took a swamped replica from 0 to 200 acknowledgements of 200. But keys are free, and an honest writer whose pass had failed once would have waited too. |
| No lookups while Storing is short | An honest post with a new signer would then wait for as long as the replica is busy. |
| Paying for them out of Guiding | On a thin link that share is next to nothing, and a new replica must learn 256 gates. Not tried. |

**Test.** `TestAFloodOfUnknownSignersDoesNotMuteABusyReplica` had 14 of 20 acknowledgements before.

**Left.** A flood from many sockets still uses up Storing, whose door then turns honest writes away too.
