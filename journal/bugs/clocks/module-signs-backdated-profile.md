# The JavaScript module signed a profile that was dated 1970

**Found by** an independent, model-run test of the clients.

**How it showed.** A lying gateway prepared version 1. The module signed it, said `saved`, and went on showing the replaced profile. Also, `setProfile()` removed the profile, and a field that was `null` threw `forged` or a TypeError.

**Cause.** The version had only an upper bound. Anything false counted as `null`, and defaults applied only to `undefined`.

**Fix.** The version must be within the hour, and above the one seen when the call began. Only `null` itself removes a profile, and a null field counts as left out.

**Cost.** None.

**Test.** "no profile is signed that is dated long ago" and "a field that is null is left out" in `js/murmur.test.mjs`.
