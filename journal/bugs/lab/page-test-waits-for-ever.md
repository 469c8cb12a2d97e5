# A test of the page waited for ever for a write

**Open in part.** **Found by** a run of all the page's tests on a machine with three times as many busy threads as cores.

**How it showed.** `TestAHeldEditIsNotTakenForTheProfile` pressed Enter in the profile's form, and its scripted peer got no write. The test waited on a channel with no limit, so the whole package hung, and nothing told what the page said.

**Cause.** Not found. The goroutines showed a page that still polled, and no request that was stuck. The test alone passed 199 times in a row. The page gives up a write if its peer's proof takes 10 s, which a stall of the machine would explain, but that is a guess.

**What was done.** Every wait for the page's request now ends as other waits do, and prints the page.
On the way we saw that only some test servers took care to get a port that no earlier test has had. The browser keeps an origin's chosen identity, so a test could begin as another's. All do now. That would have failed this test at an earlier line, so it is not the cause.
