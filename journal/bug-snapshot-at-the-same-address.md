# A snapshot at its original's own address makes a second side

Still open, and in e1afeaa too. **Found by** an independent, model-run test of [the fix for new addresses](bug-copy-at-a-new-address.md).

**How it shows.** One of five peers runs on one side of a cut, and its snapshot on the other, both at the same address. After about two minutes both sides save, and one gives whole answers without the other's posts. The network was whole again within seconds of the heal.

**Why no fix exists.** The snapshot's side sees a restart. The original's side sees only a cut. Each would have to doubt every restarted member, and no network with two of five down could then restart a third.

No test shows it. The tester's script did, on real processes, and passed without the snapshot.
