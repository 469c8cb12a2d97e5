# A profile that its author's shard had lost kept its name, or beat a later rename

**Found by** our own tests, once [a profile could be saved under a flag](../../../docs/design/cuts.md#limits).

**How it showed.** An author's shard lacked her rename to `stork`. A phone that had seen no version renamed her to `egret`. `stork` was found for a day. If the phone had been offline, `stork` even won when it turned up, and nobody was asked.

**Cause.** Nothing leads to a lost version's names. And an edit that is made without the network's time got the counter after the highest that it had seen, which any version with a date beats.

**Fix.** Such an edit gets its true date as it goes out, so the later of the two wins. If a restart has taken that date, it is held as `flag` while its shard is not whole.

**Not chosen.** Holding the edit when a recheck finds that it has lost: that can be days later, and cannot tell an earlier version from a later one with a low counter.

**A failed attempt, taken back.** Under a loss, a profile [asked every range](../../decisions/strays.md) for its earlier versions before it went out, which cleared their names. A tester showed that any three sleeping neighbours on the ring then kept it pending, and would for every new key in that range, for good. Under a flag the pass would wait for the flagged range itself.

**Still open.** The lost name is found for up to a day (`TestKnownBugANameThatItsAuthorsShardHasLostIsFoundForADay`, `TestKnownBugAProfileMissesTheVersionThatItsAuthorsShardHasLost`). The pass could follow the save, as a task that outlasts restarts.
A name's holders could look up first the profiles that they have served. But the first answer would still be wrong, and at one look in 20 s they would not keep up. Both were reasoned, not built.

**Tests.** `TestAnOfflineRenameUnderAFlagBeatsAnEarlierOneThatTurnsUp`, `TestARenameOfUnknownDateIsHeldWhileItsShardMayLackAnother`.
