# An import dropped one of two posts that were edited to one text

Found by a tester, by reading `Fingerprint`, and shown on processes.

**How it showed.** Two posts of one date were both edited to "Sold". Their export, imported into another network, said "1 repeated" and made one.

**Cause.** A line's fingerprint was its text, time, labels and payload. Those make a first version, and say nothing of an edited post. The look at the network compared the same four.

**Fix.** An edited line's fingerprint includes its id, and the network's posts are matched by id first. That was not enough under another key or with `--restore`, where both lines still made the same new post. There [the copy's id follows from the exported one](exports-around-an-edit-double-a-post.md).

**Healing.** In another network, import the file again.

**Test.** `TestPostsThatWereEditedToOneTextStayApart`.
