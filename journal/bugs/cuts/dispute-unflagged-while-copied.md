# A disputed hand-over lost its flag while its posts were still being copied

**Found by** a model-run reading of [an earlier fix](../load/lone-handover-dropped.md).

**How it showed.** By reading: a copy that took over ten minutes went on with no flag, so whole answers lacked posts.

**Cause.** Ten minutes bounded what a liar's inventions may flag, and a true hand-over was charged alike.

**Fix.** Each post or profile that a dispute brings back earns its partners a quarter of a second, up to the ten minutes. A page of 100 thus pays for 25 s.

**Not chosen.** Stopping the count while a child cannot be read. A liar who also holds the child can keep that flagged with another dispute, and so both for ever.

**Cost.** A liar who stores four new posts a second in its invented children keeps its flags.

**Left.** Children that stay unreadable for ten minutes look like an invention's, and the flag ends.

**Test.** `TestADisputeFlagsForAsLongAsItBringsRecordsBack`, of the rule alone. No test of peers copies for that long.
