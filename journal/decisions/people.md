# Finding people by any of their names, nearest first

## The problem

A search for people matched only the start of a username, and gave the matches in the order of their keys. `heron watch` was an error,
`nightowl` missed `night_owl`, and no display name found anyone. The real account was anywhere among 30 copies of its name, and a name
one letter short could come last of 41. The class's p99 was already at its target, so a second round trip was not to be had.

## Where the other names go

| Option | Lists for one word | Shards for `night_owl`, *Ada Lovelace* | |
|---|--:|--:|---|
| Usernames only, as before | 2 | 10 | |
| Shards of their own, for a few prefix lengths | 3 | about 20 | Not built. Every search waits for a third quorum, and a display name comes after every username that shares its start. |
| The username's prefix shards, for each word of either name | 2 | 32 | Chosen. |

`heronwatch` with *Heron Watch* has 15 shards, `taro` with *山田太郎* 16, and a name of nine words 113. Among 60 peers in virtual time,
the profile of `night_owl` costs 135 kB to save where it cost 45, and a post of 14 words 78 kB. Changing both of its names costs 500 kB,
where it cost 180. More than half of that is three of the author's replicas each clearing the old shards again, in case the device has gone.
In the storm below, where nearly every update is a rename, all publishing takes 11% more upload.

A wrong guess: that old profiles could simply be matched by the new rules. A rename leaves its version in the former name's shards, and
later versions do not go there. Under the old rules such a copy could never match. Under the new ones its display name could, for ever.
So a list matches only profiles that have its shard among their terms, which a fuzz test checks, and new profiles have another format byte.

## Who ranks

A shard must stay in the order of keys, since that is how two versions of a profile meet.

| Option | |
|---|---|
| The reader fetches 100 or more and sorts them | Five times the bytes, and still wrong for a longer list. |
| A first page as a sample, then a read with a bound on the length | Exact, but two round trips for every list longer than a page. |
| Further shards for names that are one or two letters short | A third list and six more shards, and no order beyond two letters. |
| The replica ranks its shard, and sends the nearest | Chosen, and the only one built. One round trip and the same bytes. It takes 0.06 ms for 20 profiles, and 10 ms for a full shard. |

Such a page leaves out a far name that has replaced a near one, so a stale replica could bring the near one back. A mark for each profile
left out would be 20 kB for a full shard. Instead the reader takes a full page to mark every nearer result that it does not list, and the
usual dispute settles those. Nothing is added to the reply, and the reader works out how far a page reaches from verified records.

Relays at first cut their pages by key, and so lost half of the nearest names to a later page. Only a test with a crowd showed it.

What remains: a list of more than one shard comes in batches. Of 5,541 names, the nearest came 4,140th.

## Who is familiar

The peer already keeps every profile that it has shown. That would not do, since one search shows all the copies. So it notes the
keys whose posts were searched, whose profile was asked for, or that a search found alone. Looking through 8,192 of them takes 24 ms, while the lists are read.

A remembered name may be out of date, so the key's own shard must confirm it unless a list does. Asking only after the lists have answered
saves those requests when a list has the key (commit f62c76b), but costs a short prefix a second round trip.

`murmur-lab run storm --peers 600 --load 5 --mode virtual`, one run each, about 3,550 searches for people. Other code changed between the runs too.

| p50 / p95 / p99, ms | People | Those with a full first page of two lists | One word |
|---|---|---|---|
| Usernames only, in the order of keys | 194 / 320 / 424 | 194 / 322 / 470 | 175 / 294 / 372 |
| Confirmed after the lists | 200 / 340 / 472 | 208 / 439 / 627 | 176 / 299 / 396 |
| Confirmed beside them: chosen | 199 / 326 / 438 | 197 / 335 / 490 | 176 / 298 / 383 |

In the last two, four searches in ten go by a display name, and three in ten have a space or punctuation and so read three lists.
