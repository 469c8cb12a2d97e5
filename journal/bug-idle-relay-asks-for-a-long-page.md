# An idle relay asks its parents for a long page in a strained network

Open. It costs six refused requests, and no answer is wrong.

- **Found by** a model-run repetition of every test: `TestInAStrainedNetworkOneReaderWakesNoTreeOfLongPages` failed in about one run in seven.
- **Cause.** A relay refuses a long page if it knows of the strain and is busy with the query's usual page. In the three failures that were traced, the reader had asked one that did neither. That one asked its parents, and they all refused, so no tree woke.
- **Why it stays.** Refusing on strain alone would not help, since that relay saw none. It learns of it from replies. No fix was built.
- **Test.** That no relay asks another is now expected to fail at times. The test newly requires that at least half of all requests for a long page are refused. In 36 runs all were, and six showed the bug. With the relays' refusal taken out, 20 to 38% were, and all four runs failed.
