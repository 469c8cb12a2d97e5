# One key could store any number of cutoffs

**Found by** a model's reading of the project's own documents.

**How it showed.** At a rate of 4, a client stored 150 cutoffs of 150.

**Cause.** They take no slot, so that an author's posts never hold up a purge, and nothing else counted them.

**Fix.** Each of the author's replicas signs new ones at the network's rate, or 30 a minute if that is more, and is busy for the rest. A purge's are counted apart from the others.
One that it holds is not counted, or a stranger could use up the pace with repeats. Nor is a summons, which its neighbours have rationed, so the pace gets nobody banned.

**Cost.** Posts that were signed anew go out no quicker than that, which is about what their slots allow. The notes of cancels, withdrawals and early recalls share their pace.

**What is left.** The count is each replica's, and is kept in memory for 1,024 keys. A client that takes turns among the five gets five thirds of the pace.

**Test.** `TestAKeysCutoffsHaveAPace`.
