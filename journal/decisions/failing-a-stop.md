# A stop that may take the last copy fails

**Problem.** A storing peer that reached nobody logged a warning and exited with 0, even if every other holder was dead. A script that replaces a machine then removed the last copy.

**Decision.** `Shutdown` returns `ErrLastCopy`, and the program exits with 1, if the peer has postings, could confirm no other whole copy of some range, and has not heard most members say that they stop.

| Rejected | Why |
|---|---|
| Waiting | The peer hears the same as an offline laptop whose fellows run on, and that would never stop. |
| An error wherever the warning is logged, at under three copies | That also holds for the last peers of any orderly stop of a whole network, and for a lone founder. |

**Cost.** A storing peer that is stopped while offline exits with 1, though its fellows are probably well. So does one peer of a stopped network that is started and stopped alone, and so do restarted holders that stop together in a cut: four of five did in one test, while the fifth waited and handed the post on.

**Test.** `TestAPeerThatReachesNobodyFailsItsStop`. The other tests of stops demand no error.
