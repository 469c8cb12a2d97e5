# A stream said `current` without the authors that its list had lost

**Found by** reading [the fix for timelines](../searches/lost-follows-leave-timeline-whole.md), which left it.

**How it showed.** The shard of the viewer's follows, or of a username, has a loss that nobody has accepted. A search is then `partial`. A stream said `skipped` up to the loss's date, and then `current`, though it would never give a lost author's next post.

**Cause.** It treated that loss like one of posts, which ends at a date.

**Fix.** Such a stream says `unavailable`, with a message of its own, and goes on giving what it finds. It says `current` once the list is whole again or the loss is accepted, which is when a search ceases to be `partial`.

**Another way.** A `skipped` range without an end would have had to stand beside `current`, which promises every later match. Programs already know that `unavailable` lasts until `current`.

**Cost.** It can stay `unavailable` until an operator acts, and has no later word for a lost link meanwhile. A resting stream hears of its list's loss within a minute, and of a username's within five.

**Test.** `TestAStreamWhoseAuthorsMayBeLostIsNotCurrent`.
