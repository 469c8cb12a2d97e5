# Labels, and lists of mutes

**The problem.** An app could put a reply's parent in a post's payload, but could not find the replies to a post. Nor could it find mentions of a key, or keep a search to one language.

## Where labels go in a record

| Option | Verdict |
|---|---|
| Words in the text | They show in every app, use up its 500 characters, and ids lose their case. |
| A convention inside the payload | Stored payloads might happen to look like labels. Those posts would gain terms in whose shards they are not. |
| A third format, only for posts that have labels | Chosen. No stored post changes its bytes, id or terms, so no digest or sieve is outdated. |

## Which names

Any `name:value` would have been simpler for apps. But the query language says that `re:invent` is text, and a replica must know whether a label has a shard. So there are six names.
`to:`, `lang:` and `has:` were refused in queries, and so were free. `reply:`, `root:` and `quote:` were text, and stay so unless the value starts as an id does.

Queries are folded before they are cut up, which loses an id's case. Matching ids without case would have been safe from collisions, but a result could then carry another label than the one asked for.
So a query's labels come first in its canonical form, and are taken off before folding.

## Labels that most posts share

A shard for `lang:en` would take most of the network's writes, in lanes for ever. It would also add a shard to nearly every post. Counting which labels are common would have to be agreed among writers and replicas.
So the name decides: `lang:` and `has:` have no shard, and go into the digests and sieves as if they had. The price is that they cannot be searched for alone.

Seven processes on loopback and two busy cores, 2,000 posts, medians of 40 searches in turn, one run:

| Query | ms |
|---|--:|
| a word of all the posts | 4.8 |
| `reply:ID` of all | 3.9 |
| the word and `lang:en`, of all | 4.1 |
| the word and `has:image`, of one in a hundred, which reads the whole shard | 8.0 |

A first version let `lang:a-b-c` match at every hyphen. Sixteen such labels made 272 traits of one post, so only the first subtag counts.

## Lists of mutes

The layout here was replaced by [sets of keys](sets-of-keys.md).

| Option | Verdict |
|---|---|
| A post for each key | 1,000 keys take half an hour of the default rate. |
| The profile's payload | It holds 16 keys, and belongs to the app. |
| A new kind of record | It needs its own merging, admission, repair and purge. |
| Labelled posts with 16 keys each | Chosen. Deletes, purges and exports cover them already. The price is that they show under `from:`. |

Publishing compares the list on the network with the mutes here, and keeps no state, so a repeat finishes what the rate has stopped. In the run above 4,096 keys took 3.1 s to publish, 76 ms to follow and 5.8 s to withdraw.
A follower reads a list again only when a search uses it, since an idle phone must stay silent.

A mute does not make the default identity: a reader who then imported their own as `default` would have found the name taken.
All mutes are one stored value. A mute took 1.9 ms with none, and 4.5 ms with 4,096.

**A wrong guess.** `-from:` was first a plain clause. The test of random queries showed at once that `NOT (from:a from:b)` then left out neither, since authors that stand together are one list.
