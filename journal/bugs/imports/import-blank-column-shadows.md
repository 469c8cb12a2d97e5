# A blank field hid its filled synonym

Found by an independent, model-run test of the clients.

**How it showed.** In a merged table a repost was published, a warning was dropped and both versions of an edit went out. A deletion row without a time withdrew nothing.

**Cause.** The first name that was present stood for a field, blank or not.

**Fix.** The first that is filled counts, and any marks a repost. A second text that differs needs the member's word. A deleted row without a text or time withdraws by its id alone.

**Tests.** `TestABlankFieldDoesNotHideItsSynonym`, `TestTimesInSeveralColumns`.
