# One lookup among 48 waited for silent contacts

Fixed. **Found by** the audit of a run of 100,000 peers (d9ae4380).

**How it showed.** On a quiet network, 71 searches of the audit were flagged and lacked a saved post. Four of the five that were traced were for a tag with about 48 lanes, within one millisecond, and ran out of time.
In three of those nearly all calls had ended by 0.8 s, and the reader then sent next to nothing until its deadline.

**Cause.** A peer that is short of upload let a lookup ask only two contacts more than it needs, since the silence might be of its own making. But a wave of lanes always spends a search's credit, though its requests leave at once.
A lookup that drew three bad contacts then waited 4 s for them. With one contact in ten bad and six tries, that is 1.6% of lookups, and so half of all searches through 48 lanes. Waves of children are alike.
The traces do not say which read was waiting, so the cause was read from the code, and then shown in a test.

**Fix.** The bound ends once a search's lookup has one answer. Its first requests left together, so the others have left too.

**Wrong cure** (a48263e2, removed). The posts of each millisecond shared a lane, so that such a search read about 8 lanes of 64. That fitted the audit's window and none that a user types, and left the stall where it was.

**Posts** kept the bound at first, and a review guessed that they stalled in the same way. They did. With a quarter of the contacts silent, six posts at once took 2.0 to 6.6 s, and over 3.4 s in 24 bursts of 48.
The bound now ends with one answer for every lookup, and those bursts take 2.0 to 2.8 s. A single post of 40 words never showed it. The cost is more requests for a lookup that is late while the network queues, which we have not measured.

**Test.** `TestSilentContactsHoldUpNoneOfManyLanes`, in which a quarter of the members ignore lookups. Its first form had six of ten searches flagged before the fix. `TestSilentContactsHoldUpNoBurstOfPosts` is the same for posts.
