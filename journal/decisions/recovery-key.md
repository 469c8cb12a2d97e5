# A recovery key

**Open: nothing here is built, and no option was measured.** [The manual](../../docs/use/theft.md) says what a member can do without it.

## The problem

A second device gets an identity's whole secret, and nothing takes it back. Tried on eight peers: with a copy of the
secret, a second peer deleted all of the owner's posts. The owner made a new key, imported an export under it and ran
`leave`. The copy's next post was saved and found as before. [`import --restore`](purges-by-epochs.md#a-thiefs-purge)
undoes a thief's deletes, but the thief can repeat them.

The aim is a second key, kept off every device, that moves the identity to a new key. Then:

1. the old key can write and delete nothing;
2. followers follow the new key;
3. an export puts the posts back.

It should be possible to add it to an identity that exists. An exact search must not wait for any of this.

It was not built because a part is worse than none. A member who is told that the thief is locked out stops warning
people. And a recovery key that a thief can register first turns a shared identity into the thief's own.

## Who says which key may recover

Both owner and thief can sign anything with the old key, with any date. So the old key's signature cannot decide.

| Option | A thief with the secret | Existing keys | Verdict |
|---|---|---|---|
| A. Name it in the profile | Replaces it, since the latest version wins. | Yes | No use. |
| B. The earliest signed date wins | Backdates. | Yes | No use. |
| C. Put it in the author's card | Makes another card. A card has no signature, and its id is only the key's hash. | | No use, though it was the first idea. |
| D. The signing key commits to it: the public key is P + H(P, R)·G, for a recovery key R | Cannot open the commitment to another R. Anyone can check the move, with no state. | No | Strongest, but an Ed25519 seed cannot stand for such a key. Secrets, Web Crypto and the standard library all take seeds. |
| E. The identity is a hash of a first record that names both keys | As D. | No | Every record, id and `from:` names a key today. A new network in all but name. |
| F. The author's gate certifies one registration, as it does one post a slot | Wins if first, and loses otherwise. | Yes | The only one for existing keys. It is as strong as the gate. |
| G. The secret is derived from the recovery secret, which a move reveals | Cannot invert the hash. But whoever sees a move can sign a rival one. | No | Needs commit and reveal in order, so it is F again. |
| H. Friends vouch for the new key | Must persuade the friends. | Yes | Each reader gets another answer, so replicas cannot act on it. A fallback for followers only. |
| I. Devices get subkeys, and the identity's key stays offline | Has only a subkey, which the identity revokes. | Only unstolen ones | Ids and followers stay. But each record carries a certificate, and revoking needs all of the next section anyway. |

F is the one to try, with the registration made along with each new identity, so that no thief can be first.
Its weak point is that [admissions](admission.md) need to be remembered only briefly, and this one for ever: through
every change of the gate's members, and through a loss of the whole range.

## What F needs

Two records in the author's shard, both grow-only. A **registration** is signed by the identity and by R, and carries the
gate's certificate. A **move** is signed by R and by the new key, and names the last date up to which the old key's posts are the owner's.

| Part | What it needs |
|---|---|
| Cards | Nothing. A card leads from an id to the key that signed the post, and that stays true. It must not lead on to the new key, since anyone can make one. |
| The gate | Admits nothing of a key that has moved. The gate and the author's shard are different ranges, so the move is written to both, and the gate must keep it through repair. Slots that were admitted or lent before still deliver. |
| Deletes | The hard part. A tombstone for an admitted post needs no slot, and a reader drops a post on any valid tombstone. Holders of a word do not know of the move, so the thief can go on deleting old posts one shard at a time. |
| Cutoffs | The author's shard refuses the old key's after a move. But a cutoff with an unsigned id is a tombstone that anyone can check, so one hostile holder still hides posts with a cutoff that the thief gives it. |
| The thief's posts | A cutoff deletes what is dated before a time. These need the opposite, and a thief can backdate. So the move should delete **all** of the old key's posts, as a purge of every date and epoch. |
| Profiles | The move outranks any version of the old key's profile, in the shards of its names too. A client keeps it on disk, as it does the newest profile. |
| Follows | A list is its owner's signed record, so nobody else can mend it. A follower's peer learns of the move when it reads that profile or author's shard, checks it, and rewrites its list. Mutes must follow too, or a move escapes them. |
| Apps | The JavaScript module must check both records itself, or a gateway could invent a move. It has no way to check a gate's certificate from long ago. |

Deleting everything settles the hard part. If no post of the old key survives, the thief's tombstones harm nothing, and
no reader or holder of a word needs to know of moves. Tombstones stay final, and searches stay as they are. The export then
puts the posts back under the new key. The price is that ids change, so replies lose their parents, unless each restored post names its former id.

## Attacks

| Attack | Answer |
|---|---|
| The thief registers first, on an identity that had no recovery key, and moves it. | None that is complete. A registration that counts only after some weeks, which every device of the owner shows and can contest, leaves the identity shared as it is today. A contested identity can never be recovered. |
| Three hostile members of the gate certify the thief's rival registration. | With 5% hostile peers, [about 1.5 of 256 gates](../../docs/operate/threats.md#what-it-costs) have three. Two certified registrations must cancel each other, and never let the later win. A move that has already deleted everything cannot be undone. |
| The range is lost, and the thief registers anew. | The owner's devices and followers keep the certificate and write it back. Until then, no registration is taken while the shard is flagged. |
| Holders hide the move. | As hiding a delete, with the same bounds. A flagged answer must not count as "has not moved". |
| R is stolen. | Its holder takes the identity, with no need of the secret. Two moves by one R cancel both. R must never be on a peer, and the page must not keep it. |
| A move names a stranger's key, to give it followers or mutes. | The new key signs too. |
| Chains and circles of moves make readers work. | Each move costs a new key's work. A reader follows one step at each read, and a key that has moved is no target. |
| An identity is sold with its followers. | As with a secret today. The page says that a followed key has moved. |
| The thief posts faster than the move spreads. | Those posts are covered, since the purge has no last date. |

## What to settle first

1. Whether a gate can keep one certificate for ever, and how a reader checks it once its signers have gone. Model it with the replica sets.
2. Whether a purge without a last date or epoch fits the cutoff's id. Today a post with a higher epoch passes a purge, and a thief can choose one.
3. Whether new identities should use D after all. It needs no gate and no wait, at the price of a second form of secret.
