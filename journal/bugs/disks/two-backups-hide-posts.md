# Two backups and an absent member hid saved posts

**Found by** an independent, model-run test of backups. Its script was lost, and only its outline was left: an outage, two peers back from older copies, a third member that lacks a post or is away.

**Wrong guess.** That a roll call's count of "the copies and one more" is too small. It is right for the peers that it looks at. Forty random stories of that outline gave no wrong answer.
Asking what a copy is still believed about gave three that fail every time.

| How it showed | Cause | Fix |
|---|---|---|
| Three on the far side of a split saved a post. Two came back from before the split, and the third stayed away. | A roll call distrusted only peers with a history of the range. These copies had none, so they counted as heard. | A peer says until when it was a copy that had yet to catch up. Each that was one since the break counts. |
| Five newcomers had pushed three replicas out, who forgot the range. After an outage the two others came back from before that, and the newcomers stayed away. | The three drew the range anew and were its steady majority. The copies vouched that no other set had ever been named. | A copy starts with a break. So it takes a fellow with a whole history, or a roll call, which misses the newcomers. |
| One of three was away while the network grew. It met the two others, back from before that. | Two copies were taken for too few, as a write needs three. But two of three can replace their set. | Copies and the silent must be under a majority of the set. A roll call does not end while most of an owed set are copies, which matters if the third only slept. |

**Rejected.** Adding "one more" to the copies that have no history. Two restored folders and any restart would then flag every range of a healed split for a day.

**Cost.** All three only add flags. Where a roll call is needed, three restored or missing peers among those called flag the range for a day, though they may never have held it.
Two folders of a network of three that are moved at once flag it for a day. A copy that restarts before it has caught up starts its break anew. An added field in roll calls, and an added key in the store.
Copies that run an earlier version are not counted.

**Left.** A volume's snapshot does not know that it is one, so with no history of the range it is counted [only if a fellow notices it](blank-snapshot-hides-post.md).

**Tests.** Those in `internal/node/twobackups_test.go`, four cases of `TestWhichRollCallsEndABreak`, and `COUNT_BLANK_COPIES` in `model/restore.pml`.
