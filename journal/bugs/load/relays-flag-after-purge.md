# Over 4,096 deletes under a hot query's page flagged nearly all of its searches

Found by an independent, model-run test of big and busy terms.

**How it showed.** After 4,300 posts of a tag were deleted, a crowd's answers were right but `partial`, for as long as the crowd lasted.

**Cause.** A relay passes on a mark for every tombstone under its page, so that no other relay can bring a deleted post back. Beyond what a page can carry, it dropped them and flagged the page.

**Fix.** Such a page now says so in a new field. The reader then takes every due match that the page does not list as marked, which is all that the marks could have told it.
The page stays `partial` on the wire, so readers of the last release, who ignore the field, flag it as before.

**Rejected.** Passing on only recent marks would let one hostile relay show a post that was deleted long ago. Raising the floor would send the crowd to the replicas.

**Cost.** Under such a page, a late post that one relay still lacks is checked with the replicas.

**Test.** `TestRelaysWithTooManyMarksNeitherFlagNorLetAPostBack`. It fails both without the field and without the implied marks.
