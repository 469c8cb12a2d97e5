Replaced by [copying from returners](../decisions/copying-from-returners.md), which leaves nothing to await.

# Restorers that became clients ended their flags too early

**Found by** an independent, model-run test on 24 processes.

**How it showed.** Three members returned from their own side with 480 posts, and were restarted with `--client-only`. A minute later, whole answers lacked saved posts for 12 to 19 s.

**Cause.** A client did not read its note of the return. So its first sweep's visits said that it restored nothing, and the flags came back only as it told each term anew.

**Fix.** Such a client first finishes restoring as a member would, and sweeps only then.

**Cost.** It begins to restore a minute later, and drops nothing until it is done. Meanwhile it visits as often as a member does.

**Test.** `TestRestorersThatBecomeClientsKeepTheirFlags` fails without the fix.
