Replaced by nothing: [read-backs were removed](../decisions/no-read-backs.md).

# Among six members, one lying reader had an honest replica banned

**Found by** an independent, model-run test of guards.

**How it showed.** One member answered every read-back with an empty page. About a minute later an honest replica was banned, and its status said only `catching_up`.

**Cause.** A juror believed whichever reader it drew at each hearing. Readers come from beyond the five replicas, so among six members every juror asked the same liar every time.

**Fix.** A juror asks its readers in turn. A verdict that rests on any of them needs as many different ones as a ban needs votes, so lying as a reader is no cheaper than lying as a juror. A banned peer's status says `banned`, and for how long.

**Rejected.** A page that the replica signs. Only a read-back would ask for that, so a hiding replica would know when to show the post. Three readers: three liars would then do where the promise is eight.

**Cost.** With fewer than ten members, no replica is banned for hiding posts.

**Test.** `TestReadersThatLieHaveNobodyBanned` and `TestABannedPeerSaysSoUntilItsBanEnds`.
