# Cancelling what was listed as an edit deleted the post

**Found by** a tester, in a recorded run.

**How it showed.** A laptop posted and edited. A phone sent the same draft while one word's replicas were away, and listed it as an edit that could not be cancelled. A cancel of that id deleted the saved post everywhere.

**Cause.** A job that meets a later version carries on with that one. The listing went by the version that it carried, and the cancel by the one that had been submitted. After a restart both went by the first, so the same request did something else.

**Fix.** A task notes that it has adopted another device's version, and goes to disk as soon as it has. Such a write is public whatever this peer does, so it is listed as not cancellable. The one function that takes a write out of the outbox refuses it, under the lock that the note takes too. Every other job has only the record that was submitted.

Of the same kind:

- A post that this peer had cancelled, and then found published, could be cancelled again, which deleted it. It counts as adopted.
- An adopted edit inherited the doubt about the date of the one that it replaced. After a restart it could be held, and a confirm would sign the other device's text anew.
- An edited post that every shard had lost was listed as cancellable, and its cancel got a 409. It is deleted, as an unedited one is. No test shows these three.

**Not chosen.** Listing every job by its submitted record. The outbox of earlier releases has only the adopted one under that name, and a listing would show a text that is no longer going out.

**Cost.** One more write to disk for a job that adopts. An unsent edit that has met a later one cannot be cancelled, and ends by itself.

**Test.** `TestTheCancelOfADraftThatHasMetAnEditLeavesThePost`.
