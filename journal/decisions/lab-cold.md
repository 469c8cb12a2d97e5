# What a small run hides

**Problem.** A study of costs found that a cold run of 600 peers understated a post by a seventh, and overstated repair. Each cause now has a correction.
The figures are single runs in virtual time, with real texts where there are posts.

| What was hidden | Correction | Without, with |
|---|---|---|
| Only the caller forgot a pair key | Both ends forget | The called peers made about a fifth of their key agreements. Agreements are now 13% of the storm's CPU. |
| A table covered a quarter of the ring, and spared that many lookups | A peer uses its own table only as far as it would reach at full size | A post, 400 peers: 145 and 161 kB. A search: 19.7 and 21.2 kB. |
| Tables were small, so few naps had to be learned of | `full-tables` | Upkeep with naps, 2,400 storing peers: 20 and 56 kbit/s, with tables of 178 and 1,646 |
| No stand-in had a copy | `stand-ins`: the stores that the plan's last hour of naps would leave | Storm, 400 peers, `data=100`, 60 s: repair of 6.8 and 2.1 kbit/s a peer, in stores of 6.4 and 10.1 MB |
| No term had relays or lanes when timing began | `lead-in`: untimed traffic | Not measured apart |

**Full tables are not the default.** They nearly triple upkeep's bytes, and a network needs 3,600 peers before it can fill them. The targets for waits are set for tables of the design's own size.

**Stand-ins are loaded, not warmed up.** An hour of warm-up would cost many times the run. A loaded stand-in is too well off in one way: it lacks none of the posts since it last stood in.

A post still comes out cheaper in a small network, since one peer holds several of its terms and looks up its signers once.
