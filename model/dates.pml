/*
 * The dates by which a roll call leaves peers out: copies that caught up before the break, and
 * those whom one peer has only in an old table.
 *
 * A side has three members, of which the last is the namer. Three newcomers may join it, whom the
 * caller never knows. The post is saved by the three members or by the three newcomers.
 * The caller and the namer may restart, and any peer may be put back to a copy or go for good.
 * The namer has the newcomers in its table from an earlier stay of theirs, which is the worst case.
 * With -DPAIR=1 the side is two of three members, and its first is a newcomer too. Those who go are retired,
 * and no disk is put back.
 *
 * Property: a call that ends has heard a peer that holds the saved post.
 * -DWITHOUT=RULE takes one rule out, and the property must then fail.
 */

#define SAVE_LAST_WHOLE   1
#define DATE_CATCHING_UP  2
#define LONE_NAMER        3
#define SIDES_ARE_SHARED  4
#define SHARED_UNTIL_SAVE 5
#define A_PAIRS_NEWCOMER  6
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#ifndef PAIR
#define PAIR 0
#endif

#define MEMBERS      7
#define NEWCOMERS    56
#define NAMER        2
#define LAST         4
#define one(i)       (1 << (i))
#define has(mask, i) (((mask) >> (i)) & 1)
#define count(m)     (has(m, 0) + has(m, 1) + has(m, 2) + has(m, 3) + has(m, 4) + has(m, 5))

byte now = 1, wholeAt = 1, savedWholeAt = 1, since;
bit cut, split, saved, joined;
byte gone, behind, copies, holders;
byte copyUntil[3];
/* The namer's date for the newcomers, and that of its last save. */
byte sharedAt, savedAt;
byte i, unheard, restored, namers;

#define steady(i) (!has(gone | behind, i))

inline call() {
	unheard = count(gone & MEMBERS & ~PAIR);
	unheard = unheard + (PAIR && unheard > 0 && rule(A_PAIRS_NEWCOMER));
	for (i : 0 .. 2) {
		restored = restored + (!has(gone, i) && (has(behind, i) || copyUntil[i] >= since))
	}
	/* Only the namer's dates are followed, since the members are alike. */
	namers = joined * count(MEMBERS & ~gone & ~copies);
	if
	:: (gone & NEWCOMERS) != 0 && (namers >= 2 || namers == 1 && unheard + restored >= 2 && rule(LONE_NAMER) &&
		(has(gone | copies, NAMER) || sharedAt >= since)) -> unheard = unheard + 3
	:: else
	fi;
	printf("the call since %d has %d unheard and %d copies\n", since, unheard, restored);
	assert(!saved || unheard + restored >= 3 || (holders & ~gone) != 0);
	i = 0; unheard = 0; restored = 0; namers = 0
}

#define MEMBER(p) \
	:: d_step { !PAIR && steady(p) && !has(copies, p) -> \
		behind = behind | one(p); holders = holders & ~one(p); copies = copies | cut << p; printf("peer %d is put back\n", p) } \
	:: d_step { has(behind & ~gone, p) -> \
		behind = behind & ~one(p); copyUntil[p] = (rule(DATE_CATCHING_UP) -> now : copyUntil[p]); printf("peer %d catches up\n", p) } \
	:: d_step { saved && !has(gone, p) -> gone = gone | one(p); printf("peer %d goes\n", p) }

active proctype network() {
end:	do
	:: d_step { now < LAST -> now++ }
	:: d_step { !cut -> wholeAt = now }
	:: d_step { since == 0 -> savedWholeAt = (rule(SAVE_LAST_WHOLE) -> wholeAt : now) }
	:: d_step { since == 0 -> wholeAt = savedWholeAt; printf("the caller restarts\n") }
	:: d_step { !cut -> cut = 1; printf("the cut begins at %d\n", now) }
	:: d_step { cut && since == 0 -> since = wholeAt; printf("the caller has a break\n") }

	:: d_step { cut && !split && (gone | behind | copies) == 0 ->
		split = 1; savedAt = now; sharedAt = (rule(SIDES_ARE_SHARED) -> now : sharedAt); printf("the side has a level\n") }
	:: d_step { split -> sharedAt = (rule(SHARED_UNTIL_SAVE) -> savedAt : 0); printf("the namer restarts\n") }
	:: d_step { split && !saved && (behind | copies) == 0 -> saved = 1; holders = MEMBERS; printf("the members save the post\n") }
	:: d_step { split && !saved && (behind | copies) == 0 -> saved = 1; joined = 1; holders = NEWCOMERS; printf("newcomers save the post\n") }
	:: d_step { joined -> gone = gone | NEWCOMERS }
	MEMBER(0) MEMBER(1) MEMBER(2)
	:: d_step { since != 0 -> call() }
	od
}
