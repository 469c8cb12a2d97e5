# A peer with no identity found posts under `to:me`

**Found by** a model's reading of the code.

**How it showed.** A post labelled `to:` with a key of zeros showed as a mention on every peer that had no identity yet, and `-to:me` hid it.

**Cause.** An identity that is yet to be made has the zero key. Nobody can sign as that, but anybody can name it.

**Fix.** For the zero key `to:me` matches nothing, and `-to:me` everything.

**Test.** `TestNoPostIsToAnIdentityThatHasNotBeenMade`.
