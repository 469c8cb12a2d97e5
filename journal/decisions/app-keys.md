# Keys that an app already holds

## The problem

A key had to be ground for its proof of work, so no existing key could be an author. And the peer needs the secret for more than the record: it signs a claim
for each slot that it tries, and a pending write tries again in every period, long after the app has gone.

## The work

It goes in a nonce, in a second record format. Ground keys keep the first, so stored records and their ids stand.

| One try (`go test -run - -bench KeyTry ./internal/lab/hostile`, on a busy AMD EPYC) | ns |
|---|--:|
| A key from a seed | 26,900 |
| A key by stepping along the curve | 5,460 |
| A nonce | 111 |

With the same bits a nonce would have made identities 49 times cheaper, so it needs six more. One saving cannot be closed: an attacker who wants a key with a hostile
author shard now draws keys until one fits, and pays once. Placing the shard by the nonce would stop that, but `from:KEY` must find it from the key alone.

The nonce is signed, and a key that has the work itself may not use one. Otherwise each nonce would make another version of a tombstone, and those are admitted for free.

## The claims

| Option | Verdict |
|---|---|
| The peer calls back for each claim | A pending write would stop whenever the app does, and a command exits at once. HTTP would need a queue of things to sign. Not built. |
| The app signs claims ahead | It cannot know the period or the free slot. |
| The post's own signature is its claim | Anyone who had seen a post could spend every slot with it, and replicas could show a refused post. |
| A permit for each write | Twice the signatures, and one permitted record is enough to spend every slot. Not built. |
| **One permit for each key and peer** | Kept. A claim grows by 106 bytes and one signature check. The outbox does not know the difference. |

A permit has no end. One that lapsed would strand a write that is never to be refused, and the peer is the member's own device, which would otherwise hold the secret itself.
A gateway is not, so a permit now [loses half of its worth](../bugs/hostile-peers/old-permit-keeps-posts-out.md).
