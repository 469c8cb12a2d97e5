# A late profile scrolled its dialog back to the top

**Found by** a run of CI on a loaded machine, in which a click on **Publish as a list** opened nothing (`TestASocialAppOnRealPeers`).

**How it showed.** The dialog is higher than the window, and its lower buttons work while the profile still loads. With the reply held back on purpose, a button that the member had scrolled to jumped by 262 pixels when it came. A click that was aimed just before lands on something else.

**Cause.** When the profile comes, the focus goes on from the title to **Username**, and the browser scrolls to whatever gets the focus. [An earlier fix](late-reply-takes-the-focus.md) spared a member who has moved the focus, but scrolling moves none.

**Fix.** The focus goes there without scrolling. The browser still shows the field at the first key that is typed.

**Cost.** None.

**Test.** `TestALateProfileLeavesTheDialogWhereTheMemberScrolledIt`, in Chromium.
