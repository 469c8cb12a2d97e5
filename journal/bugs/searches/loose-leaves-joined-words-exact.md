# A loose search left joined words exact

**Found by** a tester. `check-in` missed `check-ins`, and `storm OR ferry,cancel` missed `ferries cancelled`.

**Cause.** Only runs of letters were loosened. And `ferry,cancel` is one side of the `OR`, which would have taken only the first of two groups, so it was left alone.

**Fix.** The last part of a hyphenated word takes the endings. If that is too short to have a stem, it is joined to the part before for the stemmer. A list beside an `OR` first gets parentheses.
The module accepts those only around words and commas. Around `a,-b` they would let a gateway drop an exclusion from the other side.

**Cost.** Each form of a hyphenated word is an alternative of its own, so several such words get fewer forms. An earlier module checks these results against the exact query, and rejects the other forms. A list that touches a space other than the plain one stays exact.

**Tests.** `TestALooseSearchFindsOtherForms` and `TestTheJavaScriptModuleAcceptsEveryLoosening`.
