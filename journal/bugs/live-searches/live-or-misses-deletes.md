# A stream with OR, several authors or several spellings missed deletes

Found by an independent, model-run test of the clients.

**How it showed.** A stream of `flood OR quake` gave 42 posts. The oldest 12 were deleted, and it never said so.

**Cause.** Beyond three tombstones a page has only marks, and the reader asks for the proofs of the posts that it holds up. A stream held up
22, but a union reads that many from each part. It took the union's floor as checked, so the posts in between were looked at by neither the head nor the sweep.

**Fix.** `watch.read`, which every read of a stream goes through, reports no floor below the posts that it held up. The sweep then covers the rest.

**Cost.** A union's stream sweeps where it wrongly did not.

**Test.** `TestAStreamOfAlternativesReportsDeletesBelowItsFirstPage`.
