# The docs gave the wrong order of a field's names

**Found by** an independent, model-run test of the clients and imports.

**How it showed.** A table with both `time` and `created_at` was dated by the second, though the docs listed `time` first and said that the first counts.

**Cause.** The docs' table put the usual name first, and the code does not.

**Fix.** The table has the code's order. The code stays, since both releases read files so, and another order would make other posts when an import is repeated. There is no test, as no behaviour changed.
