# Less trust in a gateway, and less that it keeps

Four faults were open, each with a test that showed it.

## A false `saved`

A gateway could say `saved` and drop the write. An app with one gateway gets the same bytes either way, so no design helps it.

**Decision.** The module takes a second gateway, and sends it the same signed record under its own permit. A write is `saved` when both say so. An honest one has then saved it on every shard.

| Rejected | Why |
|---|---|
| Reading back through the second | A post is fetched by id from its author's shard, so a liar could save it there and on no word's. And it only detects the loss. |
| Receipts that replicas sign | An app cannot know which keys are replicas, except from the gateway. |

**Cost.** Two more requests for each write, up to two slots, and a second holder of a permit.

## Permits that never end

A lapsed permit kept half of a key's slots for ever. In the test its holder cut the app's rate from 8 to 4 a period.

**Tried first: refusing a lapsed permit.** It is one line, and the tests of permits fail with it. A write that was accepted as `pending`, on a device that then stays off for two weeks, is never saved unless the app writes there again.
That trades a nuisance by a hostile gateway for a loss in plain use. A gate cannot tell the two apart, since both claim slots for records that the author has signed.

**Decision.** A gate remembers the last period in which each author claimed with a key or a current permit, and gives a lapsed one nothing in that period or the next. The app got all 8.

**Left.** In the first period after a pause, the lapsed permit may have taken half already. `TestKnownBugAPermitNeverEnds` stays.

## Request ids

A gateway [kept a million and then refused new ones for good](../bugs/disks/gateway-disk-fills-for-good.md), since to forget one lets its repeat make a second post.

**Decision.** At that limit it forgets the ids whose posts are dated over 30 days ago, and looks for those at most once an hour. A repeat makes up for a lost reply, and comes within minutes.
A post that was backdated that far has a `time`, with which its repeat makes the same post anyway.

| Rejected | Why |
|---|---|
| Forgetting the oldest, whatever their age | A flood could push out an id within its client's retries. |
| Deriving the post from the id | The date is part of a post, and a repeat comes at another. |

## Profiles that it has seen

A peer keeps every profile that it shows, so as never to show an older one. Callers choose what a gateway sees, so that filled its disk, and it then withheld new profiles and refused writes for good.
Forgetting them [had been built and removed](../bugs/disks/gateway-disk-fills-for-good.md), because a profile could then go back.

**Decision.** Each minute a gateway checks whether the profiles of keys that do not write there take over 32 MiB, and if so erases them. No bounded store can remember any number of keys,
and the promise is to the app: that cannot rely on a gateway's memory anyway, so the module has always kept its own.

**Cost.** A caller without such a memory could get an older version after an erasure: within 10 s of the newer one's saving, or in a flagged answer. [That is now fixed](../bugs/writes/gateway-shows-forgotten-profile.md).

**Tests.** `TestTheProfilesThatAGatewayHasSeenDoNotFillItForGood`, "with a second gateway…" in `js/murmur.test.mjs`, `TestALapsedPermitTakesNoSlotFromAnAuthorWhoIsWriting`, `TestAGatewayWithNoRoomForARequestIDForgetsThoseOfAMonthAgo`.
