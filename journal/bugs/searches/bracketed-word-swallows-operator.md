# `(storm)OR(flood)` found nothing

Found by an independent, model-run test of the fixes to imports and queries.

**Cause.** The rule that keeps the parentheses of `(s)he` took `(storm)O` for such a word. It came with [the fix to groups](parentheses-without-operator.md).

**Fix.** A group that an operator follows is a group. **Test.** `TestGroups`.
