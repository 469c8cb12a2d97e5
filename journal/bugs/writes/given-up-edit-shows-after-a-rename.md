# An app's edit of its profile shows after it was given up

Open.

**Found by** the model of [profiles by fields](../../decisions/profiles-by-fields.md).

**How it shows.** An app's removal, its new bio and its rename cross, and all have gone out. The bio meets the removal, is held, and is given up. Its cancel says that it may have shown. Then the rename arrives, wins, and the bio shows.

**Cause.** The bio has the highest counter of its field, and was hidden only for want of a username. A peer with the secret would sign the merge without it. An app's peer cannot.

**Weighed, and not built.**

| Cure | Why not |
|---|---|
| The app answers a cancel with a new removal | That sets every field, so a cancel could erase a rename that has been saved meanwhile. |
| It signs an edit that empties the field | A profile without a username takes no edit, and an app that uses HTTP alone would have to learn a new step. |

**Test.** `TestKnownBugAnAppsEditThatWasGivenUpShowsIfARenameWins`.
