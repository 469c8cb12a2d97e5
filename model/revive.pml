/*
 * Members join, and lose their baselines, in any order. A member or a former one searches through everyone that it
 * remembers, one answer at a time. A member may then give up its baseline, and a former one take those that it found for one.
 *
 * Property: when it does, nobody has a baseline of the old network, and all who have taken one have the same.
 * And while all answer, some peer can always take one of those steps, until one has taken a baseline.
 * From there standing.pml applies. Groups are bit masks. -DWITHOUT=RULE takes one rule out, and the property must then fail.
 */

#define ALL_ANSWER   1
#define FOLLOW_NAMES 2
#define ALL_BLANK    3
#define KNOWN_BY_ALL 4
#define ASK_TWICE    5
#define ANY_MAY_FORGO 6
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#define PEERS   4
#define CHANGES 6
#define one(i)       (1 << (i))
#define has(mask, i) (((mask) >> (i)) & 1)

/* A member remembers the next member round the ring, and perhaps the peer before it. It learns of a join at once, and of a loss at any later time. */
byte members = 7, former, knows[PEERS], changes, adopted;

#define after(i, n) (((i) + (n)) % PEERS)
#define next(i) (has(members, after(i, 1)) -> after(i, 1) : (has(members, after(i, 2)) -> after(i, 2) : (has(members, after(i, 3)) -> after(i, 3) : i)))

/* One search at a time is enough, since searching changes nothing. */
byte searcher = PEERS, wanted, found, again, recent, told[PEERS], leading, i;

inline endSearch() {
	searcher = PEERS; wanted = 0; found = 0; again = 0; recent = 0; leading = 0;
	for (i : 0 .. PEERS - 1) { told[i] = 0 }
	i = 0
}

proctype peer(byte me) {
end:	do
	:: d_step {
		/* Nobody gains a baseline and loses it again within one search. */
		has(members & ~recent, me) && changes < CHANGES ->
		changes++; members = members & ~one(me); former = former | one(me);
		printf("peer %d loses its baseline\n", me)
	}
	:: d_step { has(members, me) -> knows[me] = one(next(me)) }
	:: d_step { has(members, me) -> knows[me] = knows[me] | one(after(me, PEERS - 1)) & (members | former) }
	:: d_step {
		/* A peer that joins has heard from a member, which ends its own search. */
		!has(members, me) && members != 0 && changes < CHANGES && searcher != me ->
		changes++; members = members | one(me); former = former & ~one(me);
		for (i : 0 .. PEERS - 1) {
			if
			:: has(members, i) && (i == me || next(i) == me) -> knows[i] = one(next(i))
			:: else
			fi
		}
		recent = recent | (searcher < PEERS -> one(me) : 0); i = 0;
		printf("peer %d joins\n", me)
	}
	:: d_step {
		has(former, me) && searcher == PEERS ->
		searcher = me; found = one(me); told[me] = knows[me]; wanted = found | knows[me];
		printf("peer %d searches\n", me)
	}
	:: d_step {
		has(wanted & ~found, me) && (has(former, me) || !rule(ALL_BLANK)) ->
		found = found | one(me); told[me] = knows[me];
		wanted = wanted | (rule(FOLLOW_NAMES) -> knows[me] : 0);
		printf("peer %d answers\n", me)
	}
	:: d_step {
		found == wanted && has(found & ~again, me) && (has(former, me) || !rule(ALL_BLANK)) ->
		again = again | one(me);
		printf("peer %d answers again\n", me)
	}
	:: d_step { searcher == me -> endSearch() }
	:: d_step {
		searcher == me && (found == wanted && (again == found || !rule(ASK_TWICE)) || !rule(ALL_ANSWER)) ->
		leading = one(me);
		for (i : 0 .. PEERS * PEERS - 1) { leading = leading | ((told[i % PEERS] & leading) != 0 -> one(i % PEERS) : 0) }
		if
		:: leading == found || !rule(KNOWN_BY_ALL) ->
			printf("peer %d takes %d for its baseline\n", me, found);
			assert(members == 0 && (adopted == 0 || adopted == found));
			adopted = found
		:: else
		fi;
		endSearch()
	}
	od
}

#define follow(mask) ((mask) | (has(mask, 0) -> knows[0] : 0) | (has(mask, 1) -> knows[1] : 0) | \
	(has(mask, 2) -> knows[2] : 0) | (has(mask, 3) -> knows[3] : 0))

/* At any moment the members may turn out to be stuck. Giving up a baseline is then one of the losses above. */
proctype deadlock() {
	byte finds[PEERS], j, k;
	bool step, led;
end:	do
	:: d_step {
		searcher == PEERS ->
		for (j : 0 .. PEERS - 1) {
			finds[j] = one(j);
			for (k : 1 .. PEERS) { finds[j] = follow(finds[j]) }
		}
		for (j : 0 .. PEERS - 1) {
			led = true;
			for (k : 0 .. PEERS - 1) { led = led && (!has(finds[j], k) || has(finds[k], j)) }
			step = step || has(members, j) && (rule(ANY_MAY_FORGO) || (finds[j] & former) != 0) ||
				has(former, j) && (finds[j] & members) == 0 && led
		}
		assert(step);
		for (j : 0 .. PEERS - 1) { finds[j] = 0 }
		j = 0; k = 0; step = false; led = false
	}
	od
}

init {
	atomic {
		run deadlock();
		for (i : 0 .. PEERS - 1) { knows[i] = (has(members, i) -> one(next(i)) : 0); run peer(i) }
		i = 0
	}
}
