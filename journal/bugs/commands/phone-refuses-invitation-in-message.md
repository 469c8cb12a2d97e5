# A phone refused an invitation in a message that has a comma

Found by a tester, by reading `mobile.go`.

**How it showed.** `mobile.Start(dir, "Hi Ana, join us with murmurinvite…")` failed with "missing port in address". The command took the same text.

**Cause.** It cut its list at every comma. The command uses `invitation.Split`, which keeps a message whole.

**Fix.** It uses that too. `Config.Join` is a list already, and is still not cut.

**Test.** `TestAnInvitationIsTakenInAMessageWithCommas`.
