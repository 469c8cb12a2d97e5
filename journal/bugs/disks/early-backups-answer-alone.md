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

**With no live seed.** Three restored folders already flagged their answers, because [each knows itself for a copy](restored-together.md). One or two did not once newcomers had made them three:
the rule for copies counts to three, and a set of one or two renewed by itself and then vouched for the past to its newcomers. A copy now gives up that claim wherever its set had under three members.
The set re-forms, and its answers are `partial` until it meets a later member, or for a day. A break would not do, since a roll call among so few ends it at once.

The real network also [pings its former members](../cuts/even-split-hides-post.md) now, so it finds restored peers at their old addresses within minutes, snapshots included. Before, only a stale contact did.

**Cost of that.** A founder whose folder is moved before a third peer has joined flags all answers for a day. Three restored folders that the network finds only after they have re-formed
bring their day of flags along to some of its ranges: to 7 of 40 words among twelve peers. With `--join` they merge first, and there were none.

**What cannot be fixed.** Take a network of three that is stopped, and started a week later. Take another with the same three disks, which went on, grew and saved posts, and whose first three volumes are then
put back from snapshots and started where no later member can reach them. In both, the three hold the same bits, marks included, read the same clocks and get the same messages. So they give the same answers.
The first must end its flags within a minute, and the second must never. The same holds for the time until a later member calls. Only a record outside all three machines could tell, and the seed is that record.
`TestKnownBugAQuorumOfEarlyBackupsWithNoLiveSeedAnswersAlone` is expected to fail.

**Tests.** Those in `internal/node/earlybackup_test.go`.
