# Fields by number

In wire version 1 a message was a CBOR array of a struct's fields. The decoder refuses an array of another length, so any
new field needed every peer to upgrade at once, which a network of other people's devices cannot do.

| Option | For | Against |
|---|---|---|
| Maps with integer keys, zero fields left out | The CBOR library does all of it. Fields can be retired. | A byte for each field that is set. A tag on every field. |
| Arrays, padded or cut to the receiver's length | The same bytes as before. | The library has no such option, so it needs a decoder of our own that walks types, on strangers' bytes. Retired fields stay for ever. Not built. |
| Maps with names as keys | No tags. | 5 to 11 bytes a field. Not built. |

Bytes of the encoded message, without the packet around it:

| Message | Arrays | Maps |
|---|--:|--:|
| Lookup with an errand | 24 | 27 |
| Its reply: seven peers and advice | 315 | 313 |
| First read of one word | 110 | 81 |
| Empty page | 49 | 3 |
| Write of a short post | 461 | 464 |
| Its reply | 8 | 7 |
| Idle heartbeat's reply | 20 | 17 |
| Heartbeat's reply with every field set | 158 | 174 |

Maps were expected to cost bytes. They mostly save them, because an id that is zero took 34 bytes in an array. Encoding and
decoding the 18 sample messages of `internal/wire` took 55 µs as arrays and 57 µs as maps, on a busy machine, with the same 190 allocations.

Values that come by the hundred or are also on disk (shards, hand-overs, membership facts, admissions, stamps) stay arrays.
That left every disk format and every signed byte as it was. To say more about one, add a field to the message that carries it.
