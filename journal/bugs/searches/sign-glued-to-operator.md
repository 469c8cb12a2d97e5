# A sign that touched a quote or a minus changed the query

Found by an independent, model-run test of the clients.

**How it showed.** `+"power cut"` found "cut the power", and `storm,-drill` only the drill.

**Cause.** Quotes, minus signs and filters were syntax only straight after a space.

**Fix.** A leading `+` or comma is passed over, and a word ends at a comma that syntax follows, except in a link. An operator ends at a quote.
`-drill,test` still excludes the two words side by side, as any word with punctuation in it does.

**Test.** `TestGroups`.
