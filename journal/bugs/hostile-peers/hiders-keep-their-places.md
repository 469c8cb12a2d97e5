# Replicas that hide posts keep their places

Open. One fix was built and failed.

**Found by** a comparison of the promises with the fifth release's, which had such replicas banned within a minute. [Read-backs were removed](../../decisions/no-read-backs.md), and no test showed the loss.

**How it showed.** Three replicas gave empty pages to all but their neighbours. After twelve posts and two minutes none was banned.
Answers stay right while an honest holder is in time (`TestReplicasThatHideWhatTheyAcknowledgeHideNothing`), but the set lives on two replicas.

**Cause.** A page is not signed, and only what a juror sees for itself can convict.

## Built and not kept: read-backs again

The removed code was put back on today's. Every 15 s a replica had a distant member read one post from a fellow, and a page without it began a trial.

| Three hiders among 56 members, one run each | Any banned within two minutes |
|---|---|
| that hide from every stranger | yes |
| that also answer truly any read of a single id | no |

The second takes one comparison more, and hides as much from every search for the word. So the ban falls only on an attacker who has not read the code,
while nine lying readers gain a second way to ban an honest peer.

These were reasoned, not built:

| Idea | Why not |
|---|---|
| Make the read-back look like a first page | An honest replica may lack a saved post, so the summons must bring it first. The hider then shows the posts that a summons has brought. |
| Test with posts of a throwaway author | They would show in real searches, and miss one who hides only a chosen author. |
| Sign every acknowledgement and page, and ban on the pair | This would be proof. It takes about 75 signatures a post and one on every page. A replica that is restored from a backup has signed both too, and a hider can flag its pages in place of lying. |

**Test.** Expected to fail, for both kinds: `TestKnownBugReplicasThatHidePostsKeepTheirPlaces`.
