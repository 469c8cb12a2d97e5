# On a slow link a profile's edit stayed pending

**Found by** an independent, model-run test of recorded histories.

**How it showed.** At a round trip of 1.2 s a post was saved in 7 s, and a change of the bio never.

**Cause.** An edit first reads the network's version, and `Find` had a search's time, which two round trips exceed.

**Fix.** `Find` has [grace for the link](../live-searches/live-search-never-catches-up-on-a-thin-link.md).

**What is left.** The read within the request still has 1 s. So on such a link a device that has never seen the profile refuses an edit without a username, and says why.

**Test.** `TestAnEditAndAnImportAreSavedOnAPoorLink`.
