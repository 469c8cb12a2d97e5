# Plain text under `content` was cut at "<"

Fixed. **Found by** an independent, model-run test of the clients and imports.

**How it showed.** In a table with a `spoiler_text` column, "if a<b then swap them" was published as "if a".

**Cause.** That column made the row a Mastodon status, whose content is HTML. Whoever makes such a table has often taken the markup out.

**Fix.** Content with a `<` is HTML only if it has a closing tag, or one such as `<br>`. A post that an earlier release cut counts as the same and stays, so delete it and post it anew.

**Test.** `TestContentWithoutMarkupStaysAsItIs`.
