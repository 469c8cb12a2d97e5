# Disks that fill together flag most searches

**Still open. Found by** an independent, model-run test of the operator's tools.

**How it shows.** Eight peers with one `--max-disk` reach it under plain posting. Nobody has left, yet half or more of the searches are flagged. No answer is wrong. Raising the limit ends it, and a few roomy newcomers often do not.

**Cause.** Each replica fills at another post, so each lacks something that a fellow holds, and cannot copy it. It has no lease then, and rightly so. It also resigns while there are over five members, which gives its ranges to peers that are nearly full themselves.

**Tried in vain,** with real processes and 2 MB each. The figures are flagged searches of ten, at four looks 20 s apart.

| Build | Flagged |
|---|---|
| As it is | 2, 10, 10, 9 |
| Copies may fill 31/32 of the limit, new postings 15/16, and only a refused copy makes a peer resign | 0, 10, 0, 2 and 4, 10, 10, 9 |
| The same, and nobody resigns (three looks) | 0, 1, 1 and 2, 1, 0 and 0, 8, 1 |

Places are random, so stores differed by up to 80%, and the margin is 3%. The fullest replicas overrun it while three others of their set go on saving, and leave the ring even if they do not resign.

**Tried, and promising for small networks.** Among three members, a full replica copies into the room for deletes (`mustServeFull`). We let it do so among up to five, whenever under three of the other replicas had leases.

| Each disk refuses another post, in virtual time | Flagged before | With that |
|---|---|---|
| 5 members, which is the test | 12 seeds of 12 | none of 12 |
| 4, 6, 8, 9 and 10 members | not run | none of 2 to 4 each |
| 12 members | not run | about one try in three |

With real processes and 2 MB each, five members flagged nothing with it or without, in two runs each. Eight showed flags in all four runs without it, and ended with none storing. With it three runs of four ended whole and saved their deletes, though one of those was flagged at its first look.
We did not keep it. A try with twelve members took up to 100 s of a processor, against 2 s with five, and we had no time to learn whether the change makes full peers copy in a loop. The expected failure would have needed up to 24 such tries.

**What it would take.** A set would have to refuse new posts while any of its members still has room to copy. One member could then stop a word's writes by saying that it is full, which two of five must not be able to do.

**Test.** `TestKnownBugDisksThatFillTogetherFlagReads` is expected to fail.
