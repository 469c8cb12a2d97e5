# A request id did not always stand for one post

**Found by** the project's own documents and an earlier model-run check.

**How it showed.** The id with another `time` was taken for a repeat. It was not noted if its post existed already, gave 404 once the identity was removed and imported again, and ignored a trailing NUL.

**Cause.** The note hashed only text and payload, was written only with a new task, pointed to a receipt that may be erased, and used the id as an HMAC key, which is padded with zeros.

**Fix.** A chosen time is compared with the noted post's. The note is written on every path. A missing receipt is made anew from the network. An id that ends in a NUL gets one more byte, so other notes on disk still hold.

**Test.** `TestARequestIDStandsForOnePostInEveryCase`.
