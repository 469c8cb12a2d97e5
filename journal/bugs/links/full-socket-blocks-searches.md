# A full socket made searches take up to 16 s

**Found by** an independent, model-run test of recorded runs, in two ways.

**How it showed.** On an interface of 128 kbit/s, one long post made 36 of 50 searches take over 2 s. So did two machines that lost power on a LAN, once the reader had to ask for their hardware addresses anew.

**Cause.** Datagrams that wait in the kernel count against the socket's buffer. A send then waited for room with no deadline, in the goroutine of the search. The lab's sockets never block.

**Fix.** On Linux such a send fails, and counts as loss. In two runs of each case no search took over 1.5 s.

**Rejected.** A larger buffer as well. On the LAN it took the flagged searches from 12 and 20 of 180 to 9 and 0. On the slow link it lengthens the queue, and took them from 31 and 37 of 50 to 49.

**What is left.** Searches are flagged and posts wait while the buffer is full: see [the thin link](thin-link-floods.md). Sends to an address with a zone, and those of other systems, may still wait.

**Test.** `TestADatagramDoesNotWaitForAFullSocket`, which fails with the sender that waits.
