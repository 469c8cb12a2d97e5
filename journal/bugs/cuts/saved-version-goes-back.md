# A profile was called saved with a version an hour too high

**Found by** an independent, model-run test of the fixes.

**How it showed.** A phone with a fast clock and a pending edit started online and took another edit. The reply had a higher version than the profile that then showed.

**Cause.** The version was put right before it went out, but the reply gave the first one.

**Fix.** A `saved` reply gives the version that went out. That of a `pending` one can still change.

**Test.** `TestASavedProfileHasTheVersionThatWentOut`.
