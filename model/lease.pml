/*
 * Leases and replica changes for one key and one post, with sets of three and
 * a quorum of two. docs/verify/model.md explains the rules and the bounds.
 *
 * Property: a peer that answers without the partial flag holds the post if the
 * post was saved before that peer's lease began.
 *
 * With sets of five, all but one member satisfy a set where this model needs all: see restart.pml.
 *
 * Groups of peers and lists of sets are bit masks. -DWITHOUT=RULE takes one
 * rule out, and the property must then fail.
 */

#define SAME_SET_ACKS     1
#define ACK_WHEN_SETTLED  2
#define ACK_UNDER_LEASE   3
#define REMEMBER_SETS     4
#define SAME_SET_REPORTS  5
#define EVERY_OPEN_LIST   6
#define OWN_OPEN_LIST     7
#define ROOTED_MEMBER     8
#define FRESH_POLLS       9
#define OLDEST_POLL      10
#define STEADY_WITNESSES 11
#define RESTART_SILENCE  12
#define FORCE_WAITS      13
#define FORCE_ONLY_LOST  14
#define FLAG_OWED        15
#define INHERIT_OWED     16
#define LEARN_EVICTION   17
#define DROP_WHEN_HELD   18
#define PROPOSAL_UNHEARD 19
#define CONFIRM_OPENS    20
#define POLLS_SINCE_PROPOSAL 21
#define PRECEDENT_LEASED 22
#define LEASES_RIPEN     23
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

/* Bounds. Polls, renewals and acknowledgements are not limited in number. */
#ifndef PEERS
#define PEERS 4     /* 4 or 5 */
#endif
#ifndef CHANGES
#define CHANGES 4   /* changes of view, all peers together */
#endif
#ifndef STRIDE
#define STRIDE 1    /* 2 leaves out the middle set of three */
#endif
#ifndef SLOW
#define SLOW 0      /* 0, or 1 to let one peer at a time spread its polls over time */
#endif
#ifndef FIRST_SLOW
#define FIRST_SLOW 0 /* the lowest peer that may be slow */
#endif
#ifndef RESTARTS
#define RESTARTS 0  /* the first may bring back an old disk */
#endif
#ifndef DROPS
#define DROPS 0     /* former replicas that drop the range */
#endif
#ifndef PROPOSALS
#define PROPOSALS 0 /* 0, or 1 to let a change of view be a proposal */
#endif
#ifndef COMPELS
#define COMPELS 0   /* a mask of the peers of which a precedent may compel one */
#endif
#ifndef CUTS
#define CUTS 0      /* 0 or 1 */
#endif

/* Set s is the three peers from s on: 0 = {0,1,2}, 1 = {1,2,3}, 2 = {2,3,4}. */
#define SETS         (PEERS - 2)
#define members(s)   (7 << (s))
#define one(i)       (1 << (i))
#define has(mask, i) (((mask) >> (i)) & 1)
#define majority(group, s) has(232, ((group) >> (s)) & 7) /* 232: bits 3, 5, 6 and 7 */
#define whole(group, s)    ((((group) >> (s)) & 7) == 7)
#define SMALL_SIDE   3 /* a cut takes peers 0 and 1, most of the founding set */

typedef Peer {
	unsigned named : 2;
	unsigned open : 3;
	unsigned owed : 3;
	bit rooted;
	bit steady;
	bit holds;  /* the post */
	bit leased; /* lapses only at a restart, a cut or a proposal, which allows the most */
	bit proposing;    /* named is only proposed, and so not open */
	unsigned last : 2 /* the set that it named before its proposals */
}

/* The reports that one peer has gathered. */
typedef Polls {
	Peer report[PEERS];
	byte owner; /* a mask of one peer, or 0 when unused */
	byte heard;
	bit ripe;   /* the keeper was ripe before the oldest poll began */
	bit due     /* the post was saved before the oldest poll began */
}

Peer peer[PEERS];
Polls polls[SLOW + 1]; /* polls[SLOW] serves renewals that take a single step */
Peer backup;
byte backupOf;
byte acks, ackSet;
bit saved;
byte changes, restarts, drops;
byte cutOff;  /* peers on the small side that have not rejoined */
byte lapsed;  /* those of them whose wide-network lease has run out */
byte evicted; /* those of them that a forced set has left out */
byte keeper;  /* a mask of the peer that has kept the post without acknowledging it */
bit ripe;     /* its reports without the post have expired */
byte leasedSinceRipe;
bit wasCut;
bit founded;

hidden byte i, x, lists, witnesses, firm, unmet, unmetOwed, inherited, anyRooted, anyHolds;

#define me         peer[_pid]
#define reaches(q) (has(cutOff, _pid) == has(cutOff, q))
#define agrees(q)  (peer[q].named == me.named || !rule(SAME_SET_REPORTS))

inline copy(dst, src) {
	dst.named = src.named; dst.open = src.open; dst.owed = src.owed;
	dst.rooted = src.rooted; dst.steady = src.steady; dst.holds = src.holds
}

inline erase(slot) {
	slot.named = 0; slot.open = 0; slot.owed = 0; slot.rooted = 0; slot.steady = 0; slot.holds = 0
}

inline forgetPolls(box) {
	for (i : 0 .. PEERS - 1) { erase(polls[box].report[i]) }
	polls[box].owner = 0; polls[box].heard = 0; polls[box].due = 0; polls[box].ripe = 0
}

inline forgetMyPolls() {
	for (x : 0 .. SLOW) {
		if
		:: polls[x].owner == one(_pid) -> forgetPolls(x)
		:: else
		fi
	}
}

inline poll(box, q) {
	if
	:: polls[box].heard == 0 -> polls[box].owner = one(_pid); polls[box].due = saved; polls[box].ripe = ripe
	:: else
	fi;
	polls[box].heard = polls[box].heard | one(q);
	copy(polls[box].report[q], peer[q]);
	polls[box].report[q].open = peer[q].open | (peer[q].proposing -> one(peer[q].named) : 0)
}

inline name(set) {
	me.named = set;
	me.open = (rule(REMEMBER_SETS) -> me.open | one(set) : one(set));
	if
	:: rule(FRESH_POLLS) -> forgetMyPolls()
	:: else
	fi
}

/*
 * A proposal leaves no trace when the view moves on, and a view that comes back
 * to the set before it ends it. A newcomer has no such set.
 */
inline propose(set) {
	me.last = (me.proposing -> me.last : me.named);
	me.named = set; me.leased = 0;
	me.proposing = set != me.last || me.open == 0;
	me.last = (me.proposing && me.open != 0 -> me.last : 0);
	if
	:: rule(POLLS_SINCE_PROPOSAL) -> forgetMyPolls()
	:: else
	fi
}

/* Any partner may ask for this at any time. The polls sent since the proposal go on counting. */
inline confirm() {
	me.open = me.open | (rule(CONFIRM_OPENS) || me.open == 0 -> one(me.named) : 0);
	me.proposing = 0; me.last = 0
}

/*
 * weigh finds the sets that the reports in polls[box] leave unsatisfied. Any poll
 * may be lost, so trying every group of reports covers the greatest group too.
 */
inline weigh(box) {
	lists = 0; inherited = 0; anyRooted = 0; anyHolds = 0; unmet = 0;
	for (i : 0 .. PEERS - 1) {
		if
		:: has(polls[box].heard, i) ->
			lists = lists | (rule(EVERY_OPEN_LIST) || i == _pid -> polls[box].report[i].open : 0);
			inherited = inherited | (rule(INHERIT_OWED) || i == _pid -> polls[box].report[i].owed : 0);
			anyRooted = anyRooted | polls[box].report[i].rooted;
			anyHolds = anyHolds | polls[box].report[i].holds
		:: else
		fi
	}
	for (x : 0 .. SETS - 1) {
		witnesses = 0; firm = 0;
		for (i : x .. x + 2) {
			if
			:: has(polls[box].heard, i) && (polls[box].report[i].rooted || has(polls[box].report[i].open, x)) ->
				witnesses = witnesses | one(i);
				firm = firm | (polls[box].report[i].steady || !rule(STEADY_WITNESSES) -> one(i) : 0)
			:: else
			fi
		}
		unmet = unmet | (majority(firm, x) || whole(witnesses, x) -> 0 : one(x))
	}
	unmetOwed = unmet & inherited;
	unmet = unmet & lists
}

/*
 * Forcing is safe only past sets that cannot renew: here, the founding set while
 * most of it is cut off. A group with no rooted member cannot name the sets it
 * passes, and depends on the same condition.
 */
#define passesOnlyLostSets (cutOff == SMALL_SIDE && (unmet & ~one(0)) == 0)

#define mayForce(box) (CUTS && !has(cutOff, _pid) && majority(polls[box].heard, me.named) && \
	(lapsed == cutOff || !rule(FORCE_WAITS)) && \
	(passesOnlyLostSets || !rule(FORCE_ONLY_LOST)))

#define answersUnflagged (me.rooted && (me.owed == 0 || !rule(FLAG_OWED)) && \
	has(members(me.named), _pid) && !has(lapsed, _pid))

/* Another peer may still use a report in which this one named another set. */
#define oldReportLingers (has(polls[0].heard, _pid) && polls[0].report[_pid].named != me.named)

inline renew(box) {
	if
	:: !rule(OWN_OPEN_LIST) || !oldReportLingers -> weigh(box)
	:: else -> unmet = 1
	fi;
	if
	:: unmet != 0 || unmetOwed != 0 || !anyRooted -> poll(box, _pid); weigh(box)
	:: else /* the others suffice without this peer */
	fi;
	if
	:: (unmet == 0 && (anyRooted || !rule(ROOTED_MEMBER))) || mayForce(box) ->
		me.owed = (unmet == 0 && unmetOwed == 0 && anyRooted -> 0 : inherited | unmet);
		evicted = evicted | (unmet == 0 && anyRooted -> 0 : cutOff & ~members(me.named));
		me.open = one(me.named);
		me.rooted = anyRooted || !rule(ROOTED_MEMBER);
		me.steady = 1;
		me.leased = 1;
		leasedSinceRipe = (polls[box].ripe && ripe -> leasedSinceRipe | one(_pid) : leasedSinceRipe);
		me.holds = me.holds | anyHolds;
		printf("peer %d renews set %d from group %d, owing %d\n", _pid, me.named, polls[box].heard, me.owed);
		assert(!answersUnflagged || me.holds || !(rule(OLDEST_POLL) -> polls[box].due : saved))
	:: else
	fi;
	forgetPolls(box)
}

inline acknowledge(set) {
	me.holds = 1;
	acks = acks | one(_pid);
	ackSet = set;
	printf("peer %d acknowledges in set %d\n", _pid, ackSet);
	if
	:: acks != one(_pid) -> saved = 1; acks = 0; ackSet = 0
	:: else
	fi
}

/*
 * A restarted peer keeps silent until its earlier reports and acknowledgements
 * are too old to count, so here they vanish with the restart.
 */
inline restart() {
	restarts++;
	if
	:: me.proposing && me.open != 0 -> propose(me.last) /* the disk has no proposal */
	:: else
	fi;
	me.steady = 0; me.leased = 0;
	forgetMyPolls();
	if
	:: rule(RESTART_SILENCE) ->
		acks = acks & ~one(_pid);
		for (x : 0 .. SLOW) {
			polls[x].heard = polls[x].heard & ~one(_pid);
			erase(polls[x].report[_pid])
		}
	:: else
	fi
}

#define settled(q, s) (peer[q].leased && peer[q].open == one(s) && peer[q].owed == 0)
#define tookOver(q, s) (settled(q, s) && (peer[q].holds >= me.holds || !rule(DROP_WHEN_HELD)))
#define handedOver(s) (tookOver(s, s) + tookOver(s + 1, s) + tookOver(s + 2, s) >= 2)

#define CHANGE_VIEW(s) \
	:: d_step { s < SETS && s % STRIDE == 0 && s != me.named && changes < CHANGES && !me.proposing -> \
		changes++; name(s); printf("peer %d names set %d\n", _pid, s) }

#define PROPOSE(s) \
	:: d_step { s < SETS && s % STRIDE == 0 && s != me.named && changes < CHANGES -> \
		changes++; propose(s); printf("peer %d proposes set %d\n", _pid, s) }

#define REJOIN(s) \
	:: d_step { has(cutOff, _pid) && \
		(has(evicted, _pid) && rule(LEARN_EVICTION) -> !has(members(s), _pid) : s == me.named) -> \
		name(s); \
		cutOff = cutOff & ~one(_pid); lapsed = lapsed & cutOff; evicted = evicted & cutOff; \
		printf("peer %d rejoins, naming set %d\n", _pid, s) }

#define pollable(q) (q < PEERS && q != _pid && reaches(q) && agrees(q) && \
	(!peer[q].proposing || !rule(PROPOSAL_UNHEARD)))

#define MAYBE_POLL(q) \
	if \
	:: d_step { pollable(q) -> poll(SLOW, q) } \
	:: true \
	fi

#define POLL_SLOWLY(box, q) \
	:: d_step { box < SLOW && _pid >= FIRST_SLOW && pollable(q) && !has(polls[box].heard, q) && \
		(polls[box].owner == 0 || polls[box].owner == one(_pid)) -> \
		poll(box, q); printf("peer %d polls peer %d\n", _pid, q) }

#define SLOW_RENEWAL(box) \
	POLL_SLOWLY(box, 0) POLL_SLOWLY(box, 1) POLL_SLOWLY(box, 2) POLL_SLOWLY(box, 3) POLL_SLOWLY(box, 4) \
	:: d_step { box < SLOW && polls[box].owner == one(_pid) && !me.proposing -> renew(box) }

#define staleReportLingers (SLOW && has(polls[0].heard, _pid) && !polls[0].report[_pid].holds)

/* The keeper acknowledges under the set of a fellow that serves, whatever it names itself. */
#define OBEY(q) \
	:: d_step { q < PEERS && q != _pid && !saved && keeper == one(_pid) && ripe && !has(acks, _pid) && \
		has(members(peer[q].named), _pid) && has(members(peer[q].named), q) && (acks == 0 || ackSet == peer[q].named) && \
		(peer[q].open == one(peer[q].named) && peer[q].leased && !has(lapsed, q) || !rule(PRECEDENT_LEASED)) && \
		(has(leasedSinceRipe, q) || !rule(LEASES_RIPEN)) -> \
		acknowledge(peer[q].named) }

active [PEERS] proctype replica() {
	founded;
end:	do
	CHANGE_VIEW(0) CHANGE_VIEW(1) CHANGE_VIEW(2)
#if PROPOSALS > 0
	PROPOSE(0) PROPOSE(1) PROPOSE(2)
	:: d_step { me.proposing -> confirm(); printf("peer %d confirms set %d\n", _pid, me.named) }
#endif

	:: atomic {
		!me.proposing ->
		MAYBE_POLL(0); MAYBE_POLL(1); MAYBE_POLL(2); MAYBE_POLL(3); MAYBE_POLL(4);
		d_step { renew(SLOW); skip }
	}
#if SLOW > 0
	SLOW_RENEWAL(0)
#endif

	:: d_step {
		!saved && !has(acks, _pid) && has(members(me.named), _pid) &&
		(acks == 0 || ackSet == me.named || !rule(SAME_SET_ACKS)) &&
		(me.open == one(me.named) || !rule(ACK_WHEN_SETTLED)) &&
		((me.leased && !has(lapsed, _pid)) || !rule(ACK_UNDER_LEASE)) ->
		acknowledge(me.named)
	}

#if COMPELS > 0
	:: d_step { !saved && keeper == 0 && has(COMPELS, _pid) -> keeper = one(_pid); me.holds = 1; printf("peer %d keeps the post\n", _pid) }
	:: d_step { keeper == one(_pid) && !ripe && !staleReportLingers -> ripe = 1 }
	OBEY(0) OBEY(1) OBEY(2) OBEY(3) OBEY(4)
#endif

#if RESTARTS > 0
	:: d_step { restarts == 0 && backupOf == 0 && !me.proposing -> backupOf = one(_pid); copy(backup, me) }
	:: d_step {
		restarts == 0 && backupOf == one(_pid) ->
		copy(me, backup); me.proposing = 0; me.last = 0; erase(backup); backupOf = 0; restart();
		printf("peer %d restarts from an old disk\n", _pid)
	}
	:: d_step {
		restarts > 0 && restarts < RESTARTS && me.steady ->
		restart(); printf("peer %d restarts\n", _pid)
	}
#endif

#if DROPS > 0
	:: d_step {
		drops < DROPS && !has(members(me.named), _pid) && me.rooted &&
		settled(_pid, me.named) && handedOver(me.named) ->
		drops++; me.rooted = 0; me.leased = 0; me.holds = 0; forgetMyPolls();
		printf("peer %d drops the range\n", _pid)
	}
#endif

#if CUTS > 0
	:: d_step { _pid == 0 && !wasCut -> wasCut = 1; cutOff = SMALL_SIDE; printf("the cut begins\n") }
	:: d_step { _pid == 0 && lapsed != cutOff -> lapsed = cutOff; printf("the small side's leases lapse\n") }
	REJOIN(0) REJOIN(1) REJOIN(2)
#endif
	od
}

/* Set 0 founded the network. Each later peer is a newcomer that names or proposes the last set. */
init {
	d_step {
		for (i : 0 .. PEERS - 1) {
			peer[i].named = (i < 3 -> 0 : SETS - 1);
			peer[i].proposing = PROPOSALS && i >= 3;
			peer[i].open = (peer[i].proposing -> 0 : one(peer[i].named));
			peer[i].rooted = i < 3;
			peer[i].leased = i < 3;
			peer[i].steady = 1
		}
		founded = 1
	}
}
