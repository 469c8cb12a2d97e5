# After a loss a purge was saved, and `leave` erased the secret, while every post stayed

**Found by** two testers, each by reading who heeds a gap.

**How it showed.** Among 20 members the seven holders of an author's shard died, with her phone, and the operators accepted the loss. On her laptop a purge was `saved` with 0 deleted, and `leave` erased the secret. Her words showed all her posts, in whole answers.
A delete by id and an edit got a 404, the removal of her profile left it under its name, and an export lacked the posts without a word.

**Cause.** A listing had one bit for "whole", and a lost or accepted gap left it set. Only the author's shard knew a post's terms.

**Fix.** A listing says whether it has a loss. If so, a purge, a delete, an edit and a profile's removal [ask every range](../../decisions/strays.md) for the author's records, and are not saved before that. An export fails with the gap's date under an accepted gap too. The API's ends with the error as its last line, since a broken connection named nothing.

**Found on the way.** The shard may also have lost an edit, so that a device with a receipt deleted only the first version's terms. And it may have lost an earlier purge, whose epoch the next then used again, sparing the posts in it.

**A wrong turn.** At first any gap made a delete look further. One that knew its terms then waited for as long as its shard was flagged.

**Cost.** In [the decision](../../decisions/strays.md#cost). An author with a lasting gap gets exit code 3 from every export.

**Tests.** `TestAPurgeReachesThePostsThatTheirAuthorsShardHasLost`, `TestAPurgeAfterALossTakesThePostsOfALostEpoch`, `TestAnotherDeviceDeletesAndEditsWhatTheAuthorsShardHasLost`, `TestADeleteUnderAFlagWaitsForAnEditThatWasLost`, `TestAnExportNamesAnAcceptedGap`.
