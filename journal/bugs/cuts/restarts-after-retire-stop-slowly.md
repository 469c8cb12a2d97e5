# After a retirement, stops were slow and `status` missed copies

**Found by** two independent, model-run tests of the operator's tools.

**How it showed.** Four of nine were killed and retired, and the other five were restarted 10 s apart. The later ones took 42 to 104 s to stop.
After five of ten, even the first stop took that long, and for minutes `status` said that none of a range's five replicas had all of it.

**Cause.** Under a flag, a stopping peer has each fellow compare each range with its own copy. So does every member of a side that has started over. Such visits count for a minute, and a host may make 20.
All peers of these tests shared one host, as several of one operator or one home do. They used up that share, and the refused took their copies for the last.

**Wrong guess.** That a restarted replica does not serve a flagged range for a minute. A trace showed it serving. In virtual time nothing showed at first, since each peer had a host of its own.

**Fix.** Members of a replica's own sets share no host's places. Each still has only the 20 of its key.

**Cost.** Those few dozen members can have more comparisons made. They could already ask for them in repair.

**Left as it is.** A side that starts over makes a round of visits though nobody has returned. With places free, that holds up no stop.

**Test.** `TestSurvivorsOnOneHostRestartQuicklyAfterARetirement`, in which stops took up to two minutes.
