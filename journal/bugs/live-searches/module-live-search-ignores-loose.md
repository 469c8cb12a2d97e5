# The module's live search ignored `loose`

Found by a tester, by building a small client.

**How it showed.** `follow("ferry cancel", {loose: true})` never gave "ferries cancelled", which `search` found.

**Cause.** `follow` dropped the option. Passing it on would not have been enough: a stream does not name the query that it runs, so the module would have rejected the other forms.

**Fix.** It makes one loose search, checks the query that ran as always, and follows that query.

**Cost.** One search for one result, before each loose stream.

**Test.** "a loose live search gives other forms" in `js/murmur.test.mjs`.
