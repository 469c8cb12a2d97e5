# The page kept modes that it did not show, and showed unknowns as facts

**Found by** a tester who tried the page as a new user would, with most peers paused.

| How it showed | Cause | Fix |
|---|---|---|
| A pending follow's line said `pending` for good, and the button could be wrong after a cancel. | Nothing watched its writes. | The line follows them, and then reads the list to tell a save from a cancel. |
| It was listed as a post or a delete with a raw id. | Only texts were described. | The page names the writes that a change has added, and others by their label. |
| "Following 0", while the list could not be read | The list began empty, and a failure kept it. | It is unknown until it is read. The buttons are disabled meanwhile, and a gap is named. |
| A query stayed exact when it was typed again later, with no sign. | The choice was never forgotten. | It ends with the query. An exact search says so, and links back. |
| **Only people I follow** emptied a search for people, and a thread. | The switch is a part of the query's text. | People are searched without it, and threads hide it. |
| That switch went off when a word was typed after it, and still filtered. | It wrote a form that it did not know with a word after it. | It always writes `AND`, and knows the other form. |
| A new post in place of an unsent reply went out as a reply. | Only **Reply** waited for the old draft to be replaced. | **New post** takes the same step. |
| An early reply of a long thread stood under the first post. | Its parent was looked for before the reply itself had been read. | The page climbs from the opened post, by up to eight lookups. |
| "1 pending" came 3 s after a reload. | The first list came before anything listened. | It is drawn at the start. |
| The focus dropped after **Exact words only**. | The link was replaced. | The focus moves to the summary. |

**A failed attempt.** A function that seemed unused lost its `export`, and the whole page then failed to load. Each browser test waited its full minute, so that took ten minutes to see.

**Left.** An unfollow that another program left pending is still listed by its id, until the peer has found its record.

**Tests.** Those of `internal/app/web/modes_test.go`, in a real browser, against a scripted peer. Each failed before. The last two rows have no test of their own.
