# One slow sender made a reader's link seem thin

**Found by** a model's reading of the project's own documents.

**How it showed.** After one reply at 100 kbit/s, a reader on a quick link gave every answer 640 ms more before it hedged.

**Cause.** Four spaced pieces in a row were enough, and one long reply has them.

**Fix.** They must have come from two hosts. Keys would not do, since a contact can send letters under any.

**Cost.** A thin link is known one reply later, if the replies do not overlap, and never if all of them come from one other machine. Two hostile hosts can still feign one, until another's reply comes.

**Test.** `TestOnePeerThatSpacesOutAReplyMakesNoLinkSeemThin`.
