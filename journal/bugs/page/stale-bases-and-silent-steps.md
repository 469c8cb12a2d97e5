# The page began an edit with a wrong text, and took some steps without a word

**Found by** trying the page as a new user would, and the second row by a tester. Each test failed in Chromium before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With **Live** off, saving an edit undid another device's correction. | The dialog began with the text on the screen. | It fetches the post, and **Save** waits for that. Opening only afterwards took 2 s in an outage, and sent the first keys to the search box. | `TestACorrectionBeginsWithAnotherDevicesThatTheListLacks` |
| The dialog began with a cancelled edit's words. | The tab remembered pending edits, and only their lines in the tray forgot them. | It remembers only saved ones. The outbox and the fetch give the rest. | `TestACancelledEditIsNoBaseOnceItsLineIsDismissed` |
| A cancelled edit's words were gone. | Nothing kept them. | The next **Edit** offers them. | `TestACancelledEditsWordsAreOfferedAgain` |
| **Discard** seemed to take back an edit that was on its way. | It only closed the dialog. | It is disabled meanwhile. | `TestAnEditThatIsOnItsWayCannotBeDiscarded` |
| A timeline said **Follow** for a minute beside somebody whom another device had followed. | The list was read once a minute. | It is read every 5 s while the query has `from:following`. Other pages stay as they were, or each idle tab would double its peer's searches. | `TestATimelineLearnsOfAnotherDevicesFollow` |
| A first follow made an identity unannounced. | | Its question says so. | `TestAFirstFollowSaysThatItMakesAnIdentity` |
| **Withdraw your list** asked nothing, and nothing said that a list stays public. | | It asks, and a line says so. | `TestWithdrawingAListAsksFirst` |
| Back skipped `kayak` after `kayak red`. | Any longer query counted as typing on, and a space restarted the time for reading. | Only the same word does. | `TestBackReturnsToAQueryThatWasReadBeforeAWordWasAdded` |
| **Show more** did nothing on an empty list with its replicas down. | The label followed the cursor. | It says **Try again**. | `TestAnEmptyListWhoseReplicasAreDownOffersNoMore` |
