# Past 1 GiB, reads stalled while the store's file was mapped anew

**Found by** a reading of the code and the documents.

**How it showed.** A store was filled to 1.1 GB beside a reader that kept each view open for 3 s. Another read then waited 289 ms, where the longest wait is now 2 ms.

**Cause.** To move its map, bbolt waits for the open reads and blocks new ones. The first map had 1 GiB, so each further GiB moved it.

**Fix.** On 64-bit systems other than Windows, the map has 32 GiB more than the file has at the start. If the system refuses that, as under `ulimit -v`, it has the old size.

**Rejected.** A terabyte. A program that opens a hundred stores would run out of addresses.

**Cost.** A peer's virtual size is 31 GiB greater. The room takes neither memory nor disk.

**What is left.** On Windows bbolt makes the file as large as its map, and a 32-bit process lacks the addresses. Elsewhere the map still moves once a store has grown by 32 GiB in one run.

**Test.** `TestALargeFileHasRoomInItsMap` and `TestKnownBugAReadWaitsForAnotherWhileTheMapMoves`.
