# After an upgrade, the same file doubled posts and brought back deleted ones

Found by an independent, model-run test of upgrades.

**How it showed.** With `--undated` and a text that is now read differently, or with times like `202401310930`, which the first release took for 1976.

**Cause.** A record remembered its earlier text but not its earlier time, and an undated post's time comes from its text.

**Fix.** It lists each text and time that an earlier release made of it. The importer looks for those, and has the peer look for a delete of each (`unless_deleted_as`).
Fetching the earlier post by its id would not do: the answer is the same for one that is deleted and one that was never made.

**Cost.** Two more searches for each earlier time. A post keeps the time that it was given.

**Left.** We compared both releases' output on 500 random records with the remembered readings. Three odd kinds are not remembered: a warning that was published without its text,
a tweet in JSON with no `created_at` under `--undated`, and a Nostr note of HTML in a table.

**Tests.** `TestATimeThatIsReadDifferentlyMakesNoOtherPost`, `TestEarlierReadingsAreRemembered`.
