# On Windows the store's file can pass its limit

Still open. **Found by** reading bbolt's source.

**How it shows.** It has not been seen, since no Windows machine was at hand.

**Cause.** There bbolt makes the file as large as its map, which doubles up to 1 GiB. The limit counts only the pages in use.

**Fix.** None was tried. The test is built only for Windows and has never run: Go's runtime did not start under Wine 8.

**Expected to fail.** `TestKnownBugTheFileDoublesPastMaxBytes`.
