# From about 510 members on, `murmur retire` never took effect

**Found by** an independent test of 515 to 595 processes.

**How it showed.** Five voters died, and every peer was told to retire them. They stayed `retiring`, the range saved nothing, and members spent their whole upload on asking each other for words.

**Cause.** A member that has been dropped is remembered only within 128 places, so at most 256 peers can be told of it. All others in the table counted as votes against.
They also counted against it in the census, which decides whether words are worth asking for.

**Fix.** On a dropped member, only those within 128 places of it have a say, in the tally and in the census. A member that is still in the baseline needs most of the table, as before, so no minority can shrink a baseline.
Each peer works out who is near from its own baseline, so no message has changed.

**Not chosen.** A field in which each word says what its peer remembers. Peers of earlier releases would still count against, and far liars could claim a say.

**Cost.** Far peers still answer the command with "knows no member". Members that joined after the drop still count against, since they cannot be told either.

**Tests.** `TestDroppedMembersAreRetiredAmongMoreThanRememberThem`, `TestMostOfThoseWhoRememberAMemberRetireIt`, `TestTheNearAloneRetireNoMemberThatCounts`, `TestTheFarCannotOutvoteThoseWhoRememberAMember`.
The model has no tally of words, and is unchanged.
