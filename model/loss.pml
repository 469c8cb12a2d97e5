/*
 * The mark that a range keeps when it stops waiting. Five honest holders and some liars, who say anything of the mark.
 * Either a saved post is with members that are away, and every holder is in doubt, or nothing was ever lacking.
 * docs/verify/model.md explains the rules and the bounds.
 *
 * Properties: a holder that has a past, no doubt and no standing mark holds the post.
 * And no holder has a mark unless one was in doubt, or three lie.
 *
 * -DWITHOUT=RULE takes one rule out, and a property must then fail.
 */

#define KEEP_A_MARK       1
#define UNSHARED_IS_DOUBT 2
#define THREE_SET_A_MARK  3
#define FOUR_END_A_MARK   4
#define MARKS_ONLY_RISE   5
#define FOUND_BY_COPYING  6
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#define PEERS        5
#define NEWCOMERS    5
#ifndef LIARS
#define LIARS        2
#endif
#define has(mask, i) (((mask) >> (i)) & 1)

#define NONE  0
#define LOST  1
#define FOUND 2

typedef Peer {
	unsigned mark : 2;
	bit sure; /* it has a past, and no doubt */
	bit doubts; /* it has a doubt of its own, as a newcomer has not */
	bit holds
}

Peer peer[PEERS];
bit begun, lacking, returned;
byte heard, lie, replaced;

hidden byte i, lost, found, none, anchor;

#define me peer[_pid]

inline check() {
	assert(!me.sure || me.mark == LOST || me.holds);
	assert(lacking || me.mark == NONE || LIARS > 2)
}

inline renew() {
	lost = LIARS * (lie >= LOST); found = LIARS * (lie == FOUND); none = LIARS * (lie == NONE); anchor = 0;
	for (i : 0 .. PEERS - 1) {
		if
		:: has(heard, i) ->
			lost = lost + (peer[i].mark >= LOST); found = found + (peer[i].mark == FOUND);
			none = none + (peer[i].mark == NONE);
			me.holds = me.holds | peer[i].holds
		:: else
		fi
	}
	if
	:: found >= 3 + rule(FOUR_END_A_MARK) -> me.mark = FOUND
	:: else ->
		if
		:: me.mark == NONE && lost >= 2 + rule(THREE_SET_A_MARK) -> me.mark = LOST
		:: me.mark == LOST && none >= 3 && !rule(MARKS_ONLY_RISE) -> me.mark = NONE
		:: else
		fi
	fi;
	for (i : 0 .. PEERS - 1) {
		anchor = anchor | (has(heard, i) && peer[i].sure && (peer[i].mark != LOST || me.mark != NONE || !rule(UNSHARED_IS_DOUBT)))
	}
	me.sure = me.sure | anchor; me.doubts = me.doubts & !anchor;
	printf("peer %d renews from group %d, with the mark %d\n", _pid, heard, me.mark);
	heard = 0; lie = NONE;
	check()
}

#define MAYBE_POLL(q) if :: q != _pid -> heard = heard | (1 << q) :: true fi

active [PEERS] proctype holder() {
	begun;
end:	do
	:: atomic {
		MAYBE_POLL(0); MAYBE_POLL(1); MAYBE_POLL(2); MAYBE_POLL(3); MAYBE_POLL(4);
		if :: lie = NONE :: lie = LOST :: lie = FOUND fi;
		d_step { renew(); skip }
	}
	:: d_step {
		me.doubts ->
		me.doubts = 0; me.sure = 1; me.mark = (rule(KEEP_A_MARK) -> LOST : NONE);
		printf("peer %d stops waiting\n", _pid);
		check()
	}
	:: d_step {
		me.mark == LOST && returned ->
		me.mark = FOUND; me.holds = me.holds | rule(FOUND_BY_COPYING);
		printf("peer %d finds what was lost\n", _pid);
		check()
	}
	:: d_step {
		_pid == replaced && replaced < NEWCOMERS ->
		replaced++; me.mark = NONE; me.sure = 0; me.doubts = 0; me.holds = 0;
		printf("a newcomer replaces peer %d\n", _pid)
	}
	:: d_step { lacking && !returned -> returned = 1 }
	od
}

init {
	atomic {
		if :: true :: lacking = 1 fi;
		d_step {
			for (i : 0 .. PEERS - 1) { peer[i].doubts = lacking; peer[i].sure = !lacking; peer[i].holds = !lacking }
			begun = 1
		}
	}
}
