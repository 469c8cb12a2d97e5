# An export with a post of 1970-01-01 could not be imported

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The API saved a post with the time zero, `export` wrote it, and `import` refused the whole file.

**Cause.** The importer had its own rule for times, which takes zero for a missing date, and judges the future by the device's clock.

**Fix.** Murmur's own lines may have any time from zero on. The peer judges the future, by the network's time.

**Cost.** A line that was edited to a future time now stops the import when its turn comes, and not before the first post.

**Test.** `TestAnExportTakesPostsToAnotherNetworkWithTheirIDs`.
