# "Private" was ignored under a name that starts like a harmless one

Found by an independent, model-run test of imports and the page. Another saw it as JSON inside a CSV cell.

**How it showed.** `"conversation": {"visibility": "direct"}` and `"editorial_status": "draft"` were published.

**Cause.** A harmless prefix ended the look at a field and all inside it. An author's settings counted only as `protected: true`. JSON in a string was never opened.

**Fix.** A harmless name now excuses only a set flag or a suspicious name inside it. Understood names and plain words such as `draft` count at any depth, in JSON within a
string, in columns such as `user.protected`, and inside a field that the member has told us to ignore. Only a list of whole names, for parts such as `quote` and `entities`, is passed over.
In a file of no known format those [need the member's word](import-unknown-fields.md) all the same.

**Test.** `TestPrivateIsHeardUnderAnyName`.
