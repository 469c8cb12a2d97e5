# A write that came before a frozen disk was noticed got no reply

**Found by** the project's own documents, which listed it as a limit.

**How it showed.** A post in the first 10 s of a freeze was answered only when the disk came back.

**Cause.** The guard refused new requests, and nothing watched those that were under way.

**Fix.** The guard lets the caller go once it has seen the store stalled twice, a second apart. The request goes on. Its error says that the write may yet be made, and is a 500, as that of a failed sync is.

**Rejected.** `pending`, which promises that the write is on disk, and a 503, which promises that it is not. The same error after 2 s: a disk that is only slow would then leave every write in doubt.

**Test.** `TestAWriteThatTheDiskFreezesOnIsAnsweredAndMadeOnce`.
