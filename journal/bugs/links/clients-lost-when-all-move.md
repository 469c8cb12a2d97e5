# A client whose contacts were all gone ignored its seed

**Found by** an independent, model-run test.

**How it showed.** All eight members moved to new addresses. Clients that were restarted with `--join` at a live one said `ready`, and found nothing for good.

**Cause.** A circle. The seed was not taken as a contact while there were eight that had not failed. A contact fails only if somebody else answers, and only other contacts were asked.

**Fix.** A member that was greeted is always taken, since seeds are greeted only when the contacts do not answer. The seeds are also witnesses when contacts are checked.

**Cost.** A ping to each seed when a contact is silent and nobody else has answered.

**Test.** `TestAClientWhoseContactsAreAllGoneGoesByItsSeed`.
