# The delete of a post that the same peer had cancelled stayed pending for good

Found by an independent, model-run test of the clients.

**How it showed.** Offline, a post was cancelled and then deleted, to bar it from backups. If the peer restarted in between, or the two requests came together, the delete waited for its post for ever.

**Cause.** A delete must reach its post's terms, and only a cache in memory knew those of a cancelled post.

**Fix.** The update that cancels a post leaves the positions of its shards in the receipt, and a delete goes there.

**Not chosen.** Ending the delete once its recall is saved: a restored backup could then publish the post while a cut hides the recall. Keeping the text: a cancel should erase it.

**Cost.** Until the post is deleted or its identity removed, the author's own disk has hashes of its words. A post that an earlier release cancelled has none, and its delete must be cancelled.

**Tests.** `TestTheDeleteOfAPostThatAPurgeHasStoppedEnds`, `TestTheDeleteOfAPostThatWasCancelledHereEndsAndBarsItsBackup` and `TestADeleteThatRacesItsPostsCancelEnds`.

**Expected to fail,** for an earlier release's cancel: `TestKnownBugTheDeleteOfAPostThatAnEarlierReleaseCancelledStaysPending`.
