# A disk that another program keeps full stops the start, and deletes

Still open, and not tried. **Found by** an independent, model-run test of the operator's tools.

**How it shows.** A log that keeps growing takes the 512 KiB that the peer gives up. `leave` then deletes a few posts and waits, and after a stop the start fails with "no space left on device". Nothing is lost, and both go on once there is room.

**Cause.** [The reserve](full-disk-no-start.md) is a file that goes back to the file system, where anyone can take it.

**What a fix needs.** The reserve as free pages inside the store, and address files that are overwritten in place. Those are now replaced whole, so that a power cut never leaves half of one. On a file system that copies on write, neither would help.

**Expected to fail.** `TestKnownBugADiskThatIsKeptFullStopsDeletes`.
