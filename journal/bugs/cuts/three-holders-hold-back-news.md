# Three holders held back a live search's news

**Found by** the project's own documents.

**How it showed.** In virtual time, three holders took watches and sent no tips, or two did beside a silent one. The stream lacked a saved post after 10 s.

**Cause.** A read takes four holders, but a [resting stream](../../decisions/resting-live-searches.md) watched at three.

**Fix.** It watches at as many as its last read needed. A lost watch leads to a full read unless all the others cover the gap.

**Cost.** Each watch is renewed every 28 s, not 24, to stay under the feed's limit of 5 MB an hour. A quiet feed of 30 authors takes 4.9 MB, where the docs had 4.4. A NAT that forgets after 30 s has 2 s to spare.

**What is left.** Four liars, or three while the fourth is silent. A full read at every lost watch would cover the latter, and was not built: a feed among naps would seldom rest.

**Tests.** `TestThreeHoldersThatWithholdTipsHoldBackNoNews` and `TestTwoHoldersThatWithholdTipsBesideASilentOneHoldBackNoNews`.
