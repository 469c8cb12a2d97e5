# Exports, and Bluesky's and Meta's

**Our own.** Lines of text and time would have been imported as any file is: trimmed, normalised and marked. Each would be a new post, beside the old one at home, and with replies that point nowhere abroad.
A post's id does not depend on its network, so an exact copy keeps it. Lines therefore say `"format": "murmur"`, and skip all tidying.
A post that is there already is not offered. Otherwise it would join the import, and taking that back would delete the original.

**CAR files.** Stripped, on top of a program with `net/http` and CBOR:

| Library | Adds | Modules |
|---|--:|--:|
| `bluesky-social/indigo`, which also walks the tree | 9.1 MB | 64 |
| **`ipld/go-car/v2`**, and a walk of 20 lines | 1.0 MB | 25 |

Taking every block that looks like a post needs no tree. But a file may hold deleted posts, and only the tree has a post's address, which keeps it from doubling one that came from `listRecords`.
The sample repositories among indigo's tests were read: four whole ones, and a slice that is rightly refused.

**Meta.** One export can hold Threads and Instagram. Reading both would have stretched a `--was-public` that was said of one to the other, so only the first is read.
Facebook has a flag of its own for the same reason: an account there is not public or private, each post is. No real export of Meta's was at hand, so the layouts come from others' parsers and their fixtures.
