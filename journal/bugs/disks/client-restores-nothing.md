# A member that had become a client restored nothing

**Found by** a model-run reading of the code.

**How it showed.** Three members retired the rest and saved 20 posts. Two died, and the third was started with `--client-only` among the rest. The posts stayed on its disk, and whole answers lacked them.

**Cause.** A client only visited the replicas in order to drop what they hold.

**Fix.** It restores what they refuse, and tells the terms that lack it. Replicas hear that from a member whom they miss or have lost, as from one that they list.

**Cost.** After each start, a client looks once more for every record of a shard in which something cannot be restored. It drops nothing more until its restoring has ended.

**Left.** Its first visits come a minute after its start, and later ones up to an hour apart. It does not run on when it is stopped, and resumes at its next start.

**Test.** `TestAMemberThatHasBecomeAClientRestoresItsLastCopies` fails without the fix.
