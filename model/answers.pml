/*
 * A roll call whose answers come one by one, while the range goes on saving writes. The caller is in doubt from the
 * start, and any two of four other peers may save the post at any time.
 *
 * If they do so with the voters' leave, the caller's next renewal copies the post or owes their set (voters.pml).
 * If the caller has re-formed its set, they may also do so in a set that it never hears of. That takes longer than
 * a report lasts.
 *
 * Property: a caller without the partial flag holds the post, if it was saved before the caller's lease began.
 * Groups are bit masks. -DWITHOUT=RULE takes one rule out, and the property must then fail.
 */

#define OWED_ANSWER_AGAIN 1
#define ALL_ANSWER_AGAIN  2
#define OLDEST_ANSWER     3
#define LATER_DOUBTS_STAY 4
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#define ALL          15
#define QUORUM       2
#define one(i)       (1 << (i))
#define has(mask, i) (((mask) >> (i)) & 1)
#define count(m)     (has(m, 0) + has(m, 1) + has(m, 2) + has(m, 3))

byte savers;
bit listed;     /* the voters know of their set */
bit fellowOwes; /* and a fellow's debt is all that is left to show for it */

bit flagged = 1, reformed, holds;
bit due;        /* the post was saved before the lease began */
bit discounts;  /* the caller takes the fellow's debt for one that its call has ended */
byte owed;
/* Those who have answered, those whose answers are older than a report may be, and those who answered before the post. */
byte present, old, early;

#define perishable ((rule(OWED_ANSWER_AGAIN) -> owed : 0) | (reformed && rule(ALL_ANSWER_AGAIN) -> ALL : 0))
#define heard      (present & ~(old & perishable))

#define ANSWER(p) \
	:: d_step { flagged -> present = present | one(p); old = old & ~one(p); \
		early = early & ~one(p) | (savers == 0) << p; holds = holds | has(savers, p); printf("peer %d answers\n", p) }

#define SAVE(pair) \
	:: d_step { savers == 0 -> savers = pair; listed = 1; printf("%d save the post\n", pair) } \
	:: d_step { savers == 0 && reformed -> savers = pair; old = present; printf("%d save the post unseen\n", pair) }

active proctype caller() {
	if
	:: reformed = 1
	:: owed = 3
	:: true /* it has had a break */
	fi;
end:	do
	:: d_step { !flagged && due && !holds -> assert(false) }
	ANSWER(0) ANSWER(1) ANSWER(2) ANSWER(3)
	SAVE(3) SAVE(6) SAVE(12)
	:: d_step { old = present }
	:: d_step { listed -> fellowOwes = 1 }
	:: d_step { listed -> holds = 1; due = 1; printf("the caller renews, and copies the post\n") }
	:: d_step {
		due = savers != 0;
		if
		:: listed && !holds && !discounts -> owed = owed | savers; flagged = 1
		:: else
		fi;
		printf("the caller renews, owing %d\n", owed)
	}
	:: d_step {
		flagged && count(ALL & ~heard) < QUORUM ->
		due = due && ((heard & perishable & early) == 0 || !rule(OLDEST_ANSWER));
		discounts = fellowOwes && (due || !rule(LATER_DOUBTS_STAY));
		printf("the roll call ends with %d heard\n", heard);
		flagged = 0; reformed = 0; owed = 0; present = 0; old = 0; early = 0
	}
	od
}
