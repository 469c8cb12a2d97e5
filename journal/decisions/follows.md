# Follows, namesakes and timelines

## The problem

Tried as a new member would: there was no way to follow anyone, so each app kept its own list and sent it as a query of 21 kB. Among 30 copies of a profile the real one came 27th. Over 100 copies made `from:@name` an error. A page of 20 posts took 21 requests to get its names, and a gateway refused the second page of a timeline of 150 for 12 s.

## The list

It is a second [set of keys](sets-of-keys.md), `has:follows`, beside that of mutes. The changes, the view of pending writes and the signing by apps now take the set's name, so replicas gained only a label.

- **A private list,** encrypted to its owner, would hide whom you follow from everyone but the replicas that you read. But then nobody's follows could vouch for anyone. The list is public, and the command and the page say so. The page asks before the first follow.
- **A stored copy,** as for mutes, would let a timeline begin offline, where it can find nothing anyway. Copies are kept in memory only. A timeline takes one of up to 5 s, and is `partial` and empty without it, as for a username whose shard is missing.
- **The cost of reuse:** a purge of all posts takes the follows with it, so [an export has them](../bugs/imports/export-lacks-follows.md), and a change reads the whole list twice.

## Whom your follows follow

| Option | Why not |
|---|---|
| Index each follow under the followed key | 100 namesakes are 100 reads with 300 keys in each, and anyone can flood that shard. |
| Label each follow with the username that its key has then | The reads would be nearly empty, but a rename, a later profile or a copied display name defeats it. |
| Send the namesakes' keys to each follow's shard as a filter | A new filter at replicas, and by estimate 450 kB more upload for each search, none of it reusable. |
| **Read the follows' lists, and keep them** | Chosen. It needs nothing of replicas, and one copy serves every name. |

Only the last was built. It downloads and verifies every record of every list: 300 follows who each follow 300 singly would be 90,000 signatures, which was not measured. A copy lasts 2 s for each follow, so any circle renews at most half a list a second.

The lists are read only when a first stretch of people has two with one name, and only for a viewer who follows somebody. A peer must learn that once: the first search for people of each identity in a run reads its list beside the names, and waits for it only among namesakes.

**What failed.** The first version read 32 lists at a time as ordinary searches. On a phone with 300 follows that filled the upload, the search was flagged, and the peer then shed the next three searches, a second apart, with no results. Now a list is read thriftily, as one author of many, and begins only when no search is queued. The two changes were made together. After them an exact search that followed at once took 126 ms, against 129 ms for a viewer without follows.

## Later pages

I guessed that a gateway's refusal was only a wrong price. It was not: each page among 300 authors sent 460 to 670 kB, over four seconds of a default upload, so even with 6 s between them every second page ran out of time.

A page reads a post or two of every author and shows twenty. The reader now keeps each author's page for 9.5 s, the age that is allowed to a relay's, and later pages ask only the authors who have run out. That complements the upload: who pages fast has the kept pages, and who pages slowly has a full bucket again. First pages and live searches never use them, and a write for that author on this peer outdates them.

| Six pages at once among 300 authors, default upload, seed 1 | Pages 2 to 6, kB | Posts |
|---|---|--:|
| Kept pages, second reads stop at the page's end | 81, 94, 62, 63, 87 | 85, `partial` from the third page |
| Second reads go past it | 38, 28, 31, 26, 25 | 120, none `partial` |

The first row failed an existing test. An author whose second read stopped at the page's end had to be asked again for every later page.

A gateway now charges for the authors' shards, profiles and lists that were really read, five to a token. That is the rate which 1,000 authors had already, by the cap of 200.

## Names

`profiles=true` reads the authors' profiles after the posts. With only the time that the search left, five of eight pages had no names. With time of its own it took up to 2.5 s, which breaks a promise. So the search keeps 0.4 s for them. A profile that was seen earlier is not used in place of a late one, since it may be over 10 s out of date.

## Times

In virtual time, on 24 peers with about 10 ms of delay each, from a phone with the default upload. There were 101 namesakes, and 300 authors who each follow 10, or 150 for one in thirty. Seeds 1 and 2.

| | ms | Sent, kB |
|---|--:|--:|
| The 30th / the 300th follow, from a peer without a limit on upload | 236 / 669 | |
| People, following nobody: the first search / the next three | 84 / 72 | 13 / 4 |
| People, 300 follows: the first search | 1,121, 1,063 | 683 |
| The next three, 2 s apart | 200 to 474 | 8 to 15 |
| Timeline of 300 with names: the first page | 907, 963 | 660 |
| The next seven, 2 s apart and then at once | 266 to 1,471 | 58 to 320 |

The real person came first each time, and every page had all its names. An earlier run of the first search for people ended `partial` at 1,150 ms, so 300 follows are about all that a phone reads in one search.
Later pages mostly wait to repay the first one's upload, as any walk's do. When the pages of the viewer's own list waited so too, three of seven pages of the timeline came empty. Those are now exempt.

On a running network of six storing processes and a client with a gateway, on loopback, all on two cores of a busy machine, with 900 real posts. Each of 300 authors follows three. One run.

| | ms |
|---|--:|
| HTTP: a follow, with none before it / with 290 | 29 to 43 / 82 to 115 |
| Command: a follow, with 295 | 101 to 178 |
| Command: the timeline of 300 | 709 to 1,233 |
| HTTP: its first page with names / the next seven | 651 / 65 to 237 |
| JavaScript through the gateway: the first page / the next 19 | 1,090 / 74 to 296 |
| HTTP: 101 namesakes, following nobody | 44, then 9 to 11 |
| HTTP: the same with 300 follows | 701, then 27 to 65 |
| JavaScript: 300 follows at once / the first unfollow out of a pack | 14,661 / 5,903 |

In JavaScript the first page took two requests, one of them to check the list, and each later page one, with all 20 names and no refusal. The last row probably waits for the gateway's rate. The page was not timed, nor Go apart from the simulation.
