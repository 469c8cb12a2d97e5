# `unmute @name` refused somebody on one's own public list

**Found by** a tester, on processes.

**How it showed.** One device muted Bob and published. On another, `unmute @bob` said that nobody on the list had that name.

**Cause.** The name was sought among that peer's mutes and the lists that it follows.

**Fix.** The identity's public list counts too. That costs one more search.

**Test.** `TestANameIsSoughtOnTheListThatAnotherDeviceHasPublished`.
