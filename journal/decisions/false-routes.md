# A post that was saved on five strangers

**Problem.** In the plain storm (1,000 peers, 15 minutes, seed 1, `data=10`) a post was `saved` under `too` on five hostile peers, none of them its replica.
Six whole answers of 54,742 then lacked it. The documents had this only as an attack by three contacts.

## Whose word makes a replica

Tests found three ways to such a save, and two of them need only one lying contact.

| Way | Closed by | Test |
|---|---|---|
| One contact names accomplices from anywhere on the ring, and two hostile standbys bear witness for them. | A peer counts only within the arc that most routes span. Anyone can check a place. | `OneContactAndTwoStandbys…` |
| Three quick contacts name a set up to 35 mean gaps wide, and nobody else is asked. | One more contact for every three gaps beyond nine, up to six. | `ThreeQuickContacts…` |
| One contact hints at lanes, and picks the number of them that puts the post among three accomplices. | A hinted write hears a fourth replica, and two denials void it. | `OneContactCannotSendAPostToAFalseLane` |

The lab's liars now also try the best lies that we know against these rules: a route of just nine gaps, and chosen lanes.

**What no rule closes.** Three contacts name three accomplices within nine gaps, and fill the route with peers that stay silent. The client sees just what it sees when the
contacts are honest and two replicas have crashed, and that must be answered. A place can be checked, but not that no member lies before it. More voices only lower the odds, and
to demand them would flag every search whose further contacts are asleep. `TestKnownBugThreeContactsHidePosts` stays, as an assumption of the promises.
A reader loses one answer that way. A writer would lose the post for good, and it has time to look again.

## The author looks again

The old `spread.go` offered a saved record to a fourth replica. Any one route satisfied it, the liars' too, and a restart forgot it. [Checks](../../docs/design/rechecks.md) replace it.

    murmur-lab run calm --mode virtual --peers 200 --for 150s --load 2 --seed 47 --posts posts.jsonl.gz --set cold=on --set data=5

One run a cell, and the same with `storm`. Bytes are what all peers sent for a post. They include the first look, and the look after a minute for three posts in five.

| Option | Calm, kB | Storm, kB | Verdict |
|---|--:|--:|---|
| A fourth copy on the saving route | 98.5 | 159.6 | Mends neither a false route nor a rollback. |
| Another contact and another replica for every shard | 111.8 | 181.1 | Too dear. A look costs about 0.75 kB a shard, two thirds of it for the lookup. |
| **The same, except after an undisputed save with four acknowledgements** | 98.2 | 163.6 | Kept. |

The looks that these runs are too short for should add about 3.6 kB (computed: 4.8 shards). In the calm the median wait until `saved` was 464 ms in all three.

To pass for undisputed, three lying contacts need four accomplices within nine gaps. If a tenth of all peers lie about every route, that is about 1.3 shards in 100,000 (computed).
Only a later sample mends those. Looking at every shard once more would cost the 13 kB again.

## Wrong guesses

- **That a sample may be mended by itself.** A sample of two words left out the author's shard. When that had lost another device's tombstone as well, the post came back
  (`TestALateLookBringsBack…`). Now some shard of the same look must still have the record.
- **That an offer only asks.** A replica that has lately admitted a post stores it on a bare offer. So the look itself put back a deleted post on replicas that had lost its tombstone,
  before the author's shard was asked. The test for that had passed because the author's card took a place in the sample. Cards are now left out, and an offer that insists only asks.
- **That the arc of the five replicas is what needs voices.** Three liars with near accomplices passed for undisputed while the fourth contact that their seven called for stayed silent.
  A save is undisputed only with every voice that its lookup wanted.

**A mend had a post refused.** A slot of the period's last 5 s seemed free of charge, until a test posted the rate's worth right after a mend, and the last was refused.
Having the device wait would not cover the identity's other devices, and a loan needs a gate that is not flagged, which is just what a rollback leaves. So the claim has a mark, and the gate leaves it out when it counts towards a refusal
(`TestAMendThatTakesASlotHasNoPostRefused`). A client that marks every claim gains no slot by it.
