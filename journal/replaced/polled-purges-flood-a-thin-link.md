Replaced by [purges that holders apply](../decisions/purges-by-epochs.md).

# Polls without `until` began so many purges that none ended

**Found by** a mistake in one of [our own tests](../decisions/many-records-on-poor-links.md).

**How it showed.** A program repeated its request without the reply's `until`. At 128 kbit/s the first purge, of 33 posts, had not ended after ten minutes.

**Cause.** Each such request is a new order, since it also means the posts made since the last. Each listed the author's posts by itself, all at once.

**Fix.** An order that its request could not survey waits while another of its kind is listing. The newest then goes. Those that it includes end with it, or go on if it is cancelled or held.
While any waits, a request makes no survey. On a fast link each request's survey succeeds, so only a second leaving waits.

**What failed.** At first those in line did nothing. An independent test showed that a second purge then deleted nothing for as long as a flag kept the first from ending.
So the newest in line deletes what shows meanwhile. `TestAPurgeInLineDeletesWhatShowsThoughTheFirstCannotEnd` fails without that.

**Not chosen.** Taking the request for a poll would spare the posts made in between. Replacing the running order would start its work again at every poll.

**Cost.** Such a purge saves its cutoff only after the one before has gone through its list. It may ask about other devices' posts of that wait.

**Left.** The program still never sees `saved`, since each reply is about a new order. With 1,024 pending it gets a 503.

**Tests.** `TestPurgesEndThoughEachPollOrdersAnother` fails without the fix. `TestAPurgeInLineGoesOnWhenAnotherIsCancelled` covers the line.
