# A tag with 30 posts a second got up to six lanes

**Found by** a tester, in a recorded run in which a stream said `skipped` at 36 posts a second.

**How it showed.** A tag got an even 30 posts a second, which one lane bears. It got two to six, and at 70 a second only three. With over four, its streams read no logs, so 7 of 12 let dates go and one missed a delete.

**Cause.** A home that is just over its rate takes 20 s to gather its surge. It then opens a lane and drains those 600 posts within a few seconds. The lane counted them as arrivals, so the drain passed for a flare: the milder the tag, the larger the drain.

**Fix.** A lane counts a post that is older than its own first arrival only if the writer brings it. Leaving out only what moves bring would not do, since a move ends at three replicas and repair takes the rest. Leaving out all older posts would make a true flare look cool for as long as its writers are behind.

On processes, the eight terms of one traced run each got one lane. In four runs every stream told of the delete.

**Left.** The drain and the new posts together can be 900 IDs in the 10 s that a log is asked for, and a reply holds 640. That is a gap, so 7 of those 16 streams said `skipped` once, for the dates below their newest thousand posts. They went on reading the logs.

**Second fix.** A full list names its place in the holder's log, and a stream or a root asks for the rest, up to five times. Seconds would not do as that place, since one batch of a drain has one time.
`TestAStreamSkipsNoDatesWhenItsTagGetsALane` was an expected failure until then. On processes, none of four streams then said `skipped`, and all told of the delete, in one run.

**Cost.** None was seen. The tests of flares pass as they were, but no large run was made.

**Test.** `TestATagThatIsJustTooBusyForItsHomeGetsOneLane` had four lanes.
