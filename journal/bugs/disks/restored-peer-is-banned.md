# A peer that was restored from an old backup was banned

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One of eight peers was restored from a backup that was older than four of the others. It was `cut_off` for 40 s. Two others stalled meanwhile, and it was banned for ten minutes.

**Cause.** Its old table lacked the newcomers, so it could obey neither their summonses nor their precedents, and signed excuses. Jurors assumed that a peer which is cut off misses their pings, and took any signed reply for presence.

**Fix.** A ping's reply already gives the standing. A juror takes a replica that says that it is cut off for absent, and acquits it at the first such hearing, also if it signed an excuse.

**Rejected.** Having such a peer answer pings as no member. Its neighbours would then evict it, whenever it was slow to regain its standing. Refusing the summons: to a juror of the last release that is silence, which convicts sooner.

**Cost.** A hostile replica can escape a trial by claiming to be cut off. It already could by missing a summons and a ping.

**Test.** `TestAReplicaThatIsCutOffIsNotBannedForItsExcuses`.
