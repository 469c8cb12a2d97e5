# Under `murmur up` the page's buttons jumped just after it opened

**Found by** a run of CI, in which a click on Profile opened nothing. That this was the cause is an inference: the click was the first thing done on a new page.

**Cause.** The page showed its buttons before it had loaded the network view, which widens it and moves them.

**Fix.** The view is loaded with the identities, before anything shows.

**Test.** `TestTheButtonsShowOnlyOnceTheNetworkViewHasWidenedThePage`.
