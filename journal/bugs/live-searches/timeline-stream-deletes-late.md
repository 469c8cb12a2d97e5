# A stream of 300 authors reported deletes and late posts minutes late

**Found by** an independent, model-run test of the fixes to live streams.

**How it showed.** With 150 posts given, the delete of an early one came after 255 s.

**Cause.** Each page of the older posts waited 1 s for each shard that it read, twenty times as long as a turn does. That is from before streams shared an upload budget, which now bounds them anyway.

**Fix.** It waits as long as a turn, so such a stream goes over a hundred older posts at each repeat.

**Cost.** A stream of many authors that has given over a page of posts reads up to twice as much, within the streams' share.

**Test.** `TestATimelineOf300AuthorsGoesOverOlderPostsAtEachRepeat`.
