# A late reply took the focus from where the member had put it

**Found by** `TestASocialAppOnRealPeers`, which failed once on a loaded machine.

**How it showed.** The test typed "guest" to choose that identity, and it was not chosen. With a reply held back on purpose, the word went into **Username** of the identity that was still shown.

**Cause.** The profile dialog offers its list of identities while the profile loads, and moved the focus to **Username** when it came, wherever the focus was. **Show more** did the same with the first new result.

**Fix.** While the profile loads, the focus waits on the dialog's title, and goes on only from there. Comparing the focus before and after would not do: the browser itself puts it on the list when the dialog opens again. **Show more** moves the focus only if the member has not.

**Cost.** None.

**Tests.** `TestALateProfileLeavesTheFocusWhereTheMemberPutIt` and `TestALatePageLeavesTheFocusWhereTheMemberPutIt`, in Chromium.
