# A peer could not start on a full disk

Found by an independent, model-run test of the operator's tools.

**How it showed.** A peer whose disk another program had filled exited while writing `peer-address`, with its 512 KiB reserve untouched. Its member could neither search nor delete.

**Cause.** Only a failed commit gave the reserve up.

**Fix.** The store holds the reserve only if 32 KiB more can be written beside it. It tries that as it opens, before any of the folder's other files is written, so none of their writers needs to know of the reserve.
The same test keeps it from taking the reserve back a second later and leaving them nothing.

**Cost.** 32 KiB written and removed at each start.

**Test.** `TestAStoreThatOpensOnAFullDiskGivesUpItsReserve` in `internal/store`.
