# Early mutes were lost when the default identity was renamed

**Found by** an independent, model-run test of the clients.

**How it showed.** A member muted a key before her first post, imported her identity under another name, and removed `default`. After a restart the mute belonged to the next identity of that name.

**Cause.** Mutes from before the default identity is made are stored under the zero key. They were handed to the real key only in memory.

**Fix.** The book is stored before any name is removed, if it has such mutes. Storing it when the identity is made would have left a gap for a crash, and would not have helped the folders that are already so.

**Test.** `TestEarlyMutesStayWithADefaultIdentityThatIsRenamed`.
