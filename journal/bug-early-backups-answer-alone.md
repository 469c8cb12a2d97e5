# Early backups answered for the whole network

**Found by** an earlier model-run check (a lone founder), and by an independent, model-run test of the operator's tools (two peers).

**How it showed.** A founder was restored from a backup made before anyone joined, or two peers from one made when there were three. For over a minute
they answered with no results and no flag. The two did so although `--join` named a live peer.

**Cause.** Every safeguard asked only the old disk's own members. One of one, or two of three, are whole and can renew a lease. The seeds were
not asked when a remembered peer answered.

**Fix.** A restarted peer flags its answers until it has merged views with two other members and with each seed that answers, and a census that began
after that has given it a standing. Two members cover any one or two old disks, with or without seeds. The seeds cover more: a merge brings
members that the disk never knew, and the census then counts them against it. The rule only adds flags.

**Not taken.** Flagging while a set has under three members misses the 12 s before two of three have evicted the third. Holding back the first census until
the seeds have answered would cost every restart 3 s of writes once a seed has retired.

**Cost.** A network of one or two that has restarted flags all answers until there is a third member. It can save nothing either. A silent seed means 3 s of flags
after a restart, of which a restarted replica spends 2.5 s without a lease anyway.

**Left.** Three old disks with no live seed, or fewer that newcomers have made up to three, hold and hear just what a network that has only restarted would.
Only a mark outside the copied data could tell them apart. `TestAQuorumOfEarlyBackupsWithNoLiveSeedIsNoticed` is expected to fail.

**Tests.** `TestEarlyBackupsDoNotAnswerForTheNetwork` and `TestARestartedFounderAnswersWholeOnceItsNetworkCanSave` in `internal/node`.
