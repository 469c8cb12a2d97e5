# On a slow machine a test of the page clicked Delete in place of Cancel

**Found by** a search for tests that fail now and then. All tests of the page ran with half of the API's replies delayed by up to 300 ms, and with a pause of 250 ms before each click, after which its target had to be in the same place.

**How it showed.** `TestALostReplyIsNoRefusal` waited in vain for the error of a cancel.

**Cause.** It clicked the first button of a pending purge. After some seconds offline the peer holds a purge, and the page then puts a button to confirm it first. The page was right.

**Fix.** The test waits until the purge is held, and clicks its **Cancel**.
