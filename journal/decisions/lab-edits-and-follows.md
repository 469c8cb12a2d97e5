# Edits, follows and loose searches in the lab

**Problem.** The lab made none of these, so no large run checked them. `all-requests` now adds them to the traffic, the history and the checker.

| Question | Choice | What else was considered |
|---|---|---|
| When is a pending edit saved? | When its peer no longer lists it. | Repeating it, as a delete is, makes another edit. That takes a slot, and would hide the loss of the first. |
| Which of two edits must win? | One that was sent over 2 s after the other was accepted. | Their `edited` dates are the peer's own word. |
| Is a post due while an edit is under way? | No, as the promise says. | Demanding it under the words that both texts have would be more than is promised. |
| Which follows does a timeline owe? | Those that are sure throughout the search. It is checked as a search for those authors, and may show any that is possibly followed. | |
| Which forms does a loose search owe? | All in the answer's `query`. That must have the typed word and a plain `-s`, and nothing but endings. | Taking `query` on trust would pass a peer that loosens nothing. Calling the peer's stemmer would share its mistakes. |

Random searches seldom meet an edited post, so each change is looked for 11 s after it is saved, and again in the audit.

## Wrong guesses

- The rule for `-s` took digits and `ƙ` for consonants, and 305 of 468,000 queries from real posts were blamed. A first rule for endings went by their length, and let `rain` pass for `remark`.
- The checker wanted a shard in every whole answer. A timeline of nobody names none, not even the list's.
- It wanted a receipt to name the words of the first text. After an edit on another device it can name those of the new text.
- The lab's forgers copied a genuine post's text, and panicked on a follow, which has none.

## Runs

All have the storm's faults and hostile peers, and kept the promises. The first four were checked again after the last two corrections.

| Run | Edits, follows, unfollows saved | p50 of one word, loose, timeline |
|---|---|---|
| Virtual, 100 peers, load 8, 75 s, seed 1 | 157, 96, 34 | 168, 193, 375 ms |
| The same, seed 2 | 165, 108, 41 | 173, 191, 359 ms |
| The same, seed 3 | 153, 106, 40 | 169, 182, 382 ms |
| Two machines on one host, 60 peers, load 8, seed 5 | 68, 29, 14 | |
| The same, seed 6, load 6 | 51, 33, 10 | |
| Virtual, 150 peers, load 5, 60 s, real posts, seed 4 | 152, 71, 30 | 153, 167, 289 ms |

With the setting off, a storm of 30 peers sent the same 336 first pages and posts from the same peers as the lab before. Its waits differed a little, as they do between any two builds.

Of fault schedules 1 to 16 with the setting on, 15 passed. Schedule 9 found [edits that stay pending after a loss](../bugs/purges/edits-wait-under-a-gap.md).
