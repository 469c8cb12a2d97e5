# A stop on a hung disk logged nothing

**Fixed.** **Found by** a tester, who froze a peer's file system and sent SIGTERM.

**How it showed.** The process ran on for as long as the disk hung, and logged no line. A stop that takes over 10 s is meant to say what it waits for.

**Cause.** Only the peer's own parts were timed. The command closes the API first, which removes `api-address` from the folder, and hung there.

**Fix.** The command closes the API under the same timer. The stop still waits for the disk, as no process can end while one of its threads is blocked there.

**Test.** `TestAStopThatHangsInItsFolderSaysSo`, in which a named pipe stands for the disk.
