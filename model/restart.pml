/*
 * One set of five after restarts, which the sets of three in lease.pml cannot show.
 * One disk may be an old one, and nobody need notice.
 *
 * Property: a replica that renews its lease holds the post, if it is saved.
 * Groups are bit masks. -DWITHOUT=RULE takes one rule out, and the property must then fail.
 */

#define FOUR_OF_FIVE 1
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#define one(i)       (1 << (i))
#define has(mask, i) (((mask) >> (i)) & 1)
#define count(mask)  (has(mask, 0) + has(mask, 1) + has(mask, 2) + has(mask, 3) + has(mask, 4))

byte steady = 31, acks, holders, group;
bit saved, wentBack;

#define satisfied (count(group & steady) >= 3 || count(group) >= 3 + rule(FOUR_OF_FIVE))

/* As in lease.pml, a restarted peer's earlier acknowledgement is too old to count. */
inline restart() { steady = steady & ~one(_pid); acks = acks & ~one(_pid) }

active [5] proctype replica() {
end:	do
	:: d_step {
		!saved && has(steady & ~acks, _pid) ->
		holders = holders | one(_pid); acks = acks | one(_pid); saved = count(acks) == 3;
		printf("peer %d acknowledges\n", _pid)
	}
	:: d_step { has(steady, _pid) -> restart(); printf("peer %d restarts\n", _pid) }
	:: d_step {
		!wentBack ->
		wentBack = 1; holders = holders & ~one(_pid); restart();
		printf("peer %d restarts from an old disk\n", _pid)
	}
	:: atomic {
		select (group : 0 .. 31);
		if
		:: has(group, _pid) && satisfied ->
			holders = holders | ((group & holders) != 0 -> one(_pid) : 0);
			steady = steady | one(_pid);
			printf("peer %d renews from group %d\n", _pid, group);
			assert(!saved || has(holders, _pid))
		:: else
		fi;
		group = 0
	}
	od
}
