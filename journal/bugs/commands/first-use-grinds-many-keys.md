# Requests on a new peer each ground a default key

**Found by** an independent, model-run test of crashes, hangs and guards.

**How it showed.** Thirty first posts at once took up to 12 s. A search for `from:me` made `default`, so that importing an identity under that name then failed, as the project's own documents had noted.

**Cause.** Each request did the work before it found the name taken.

**Fix.** One request makes the key while the others wait, and a name is checked before the work. A search makes no identity, since a new one has no posts. A live search still does, as it must know the key.

**Test.** `TestTheDefaultIdentityIsMadeOnceAndOnlyWhenNeeded`.
