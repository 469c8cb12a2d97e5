/*
 * More members vote than store. One key and one post, with sets of three voters of which the first is the only
 * replica: that stands for any three of five who save a write. docs/verify/model.md explains the rules and the bounds.
 *
 * Property: a peer that answers without the partial flag holds the post if the
 * post was saved before that peer's lease began. With DATES, so does one whose gap ends before the post.
 *
 * Groups of peers and lists of sets are bit masks. -DWITHOUT=RULE takes one
 * rule out, and the property must then fail.
 */

#define VOTERS_RENEW     1
#define VOTERS_CLOSE     2
#define OWE_THE_UNCOPIED 3
#define DEBTS_TRAVEL     4
#define PAY_WHEN_RENAMED 5
#define COPY_THE_ROOTED  6
#define HEIRS_RENEW      7
#define LEFT_BEFORE      8
#define SPARE_VOTE       9
#define KEEP_WHILE_OWED  10
#define OWE_THE_NAMED    11
#define VOTES_AS_CAST    12
#define LIARS_LIST_TOO   13
#define OWE_IN_PERSON    14
#define OWE_THE_OUTVOTED 15
#define DATES_TRAVEL     16
#define DATE_THE_CLOSING 17
#define DATE_THE_NAMED   18
#define DATES_OVERHANG   19
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

/* Bounds. Polls, renewals and acknowledgements are not limited in number. */
#ifndef CHANGES
#define CHANGES 5  /* changes of view, all peers together */
#endif
#ifndef STANDBYS
#define STANDBYS 0 /* a mask of the peers that may keep a copy where they are no replica */
#endif
#ifndef OLD_DISK
#define OLD_DISK 0 /* a mask of the peers of which one may restart from an old disk */
#endif
#ifndef LIAR
#define LIAR 0     /* a mask of a peer that may list sets which it never named */
#endif
#ifndef PASSES_OVER
#define PASSES_OVER 0 /* whether a peer may keep its copy, and have the replica's word close its sets */
#endif
#ifndef OUTVOTES
#define OUTVOTES 0 /* whether any majority may close a set, whose voters are then owed */
#endif
#ifndef DATES
#define DATES 0    /* whether debts have dates */
#endif
#ifndef CAUGHT
#define CAUGHT 0   /* a mask of the peers that have been caught lying. They vote, and nothing is copied from them */
#endif

/* Set s has the replica s. The voters are 0 = {0,1,2}, 1 = {1,2,3} and 2 = {2,3,0}. */
#define PEERS        4
#define SETS         3
#define one(i)       (1 << (i))
#define has(mask, i) (((mask) >> (i)) & 1)
#define voters(s)    (((7 << (s)) | (7 >> (PEERS - (s)))) & 15)
#define two(mask)    (((mask) & ((mask) - 1)) != 0)

typedef Peer {
	unsigned named : 2;
	unsigned open : 3; /* with named */
	unsigned owed : 6; /* the sets' replicas, and then their voters */
	unsigned gap : 4; /* the replicas whose present leases end before its date, and then whether the post is before it */
	bit rooted;
	bit informed;
	bit steady;
	bit holds; /* the post */
	bit leased /* lapses only at a restart, which allows the most */
}

Peer peer[PEERS];
Peer backup;
byte backupOf;
/* past[q * SETS + s] are the peers whose lease began after q last named s. */
byte past[PEERS * SETS];
byte changes, heard;
bit saved, restarted, founded;

hidden byte dates, passed, i, x, lists, wanted, debts, present, firm, unclosed, outvoted, infirm, anyRooted, anyHolds;

#define me peer[_pid]

inline copy(dst, src) {
	dst.named = src.named; dst.open = src.open; dst.owed = src.owed;
	dst.rooted = src.rooted; dst.informed = src.informed; dst.holds = src.holds
}

inline forgetOwnDates() {
	for (x : 0 .. SETS - 1) { past[_pid * SETS + x] = 0 }
}

inline endLease() {
	me.leased = 0;
	for (x : 0 .. PEERS * SETS - 1) { past[x] = past[x] & ~one(_pid) }
}

#define witnesses(q, s) (has(heard, q) && (peer[q].rooted || peer[q].informed || has(peer[q].open, s)))
#define caught(q)       (q != _pid && has(CAUGHT, q))
#define copied(s)       (witnesses(s, s) && !caught(s) && peer[s].steady)
#define paid(s)         (copied(s) || !rule(PAY_WHEN_RENAMED) && peer[s].holds <= me.holds)
#define keepsDebts      (has(heard, _pid) || me.owed == 0)
#define leftLongAgo(q, s) (s != peer[q].named && keepsDebts && (has(past[q * SETS + s], _pid) || me.leased && !rule(LEFT_BEFORE)))
/* The code also wants most of the set's votes from those renewals, since its polls take time. */
#define closedBefore(q, s) (s != peer[q].named && has(heard, _pid) && has(past[q * SETS + s], _pid))

/* Any poll may be lost, so trying every group of reports covers the greatest group too. */
inline gather() {
	lists = 0; wanted = 0; debts = 0; anyRooted = 0; anyHolds = 0;
	for (i : 0 .. PEERS - 1) {
		if
		:: has(heard, i) && (!caught(i) || rule(LIARS_LIST_TOO)) ->
			debts = debts | (rule(DEBTS_TRAVEL) || i == _pid -> peer[i].owed : 0);
			anyRooted = anyRooted | (peer[i].rooted && !caught(i));
			for (x : 0 .. SETS - 1) {
				lists = lists | (has(peer[i].open, x) && !closedBefore(i, x) -> one(x) : 0);
				wanted = wanted | (has(peer[i].open, x) && !leftLongAgo(i, x) -> one(x) : 0)
			}
		:: else
		fi
	}
	passed = wanted;
	wanted = (rule(OWE_THE_NAMED) -> wanted : wanted & ~one(me.named) | copied(me.named) << me.named) | debts;
	for (i : 0 .. PEERS - 1) {
		anyHolds = anyHolds | (has(heard, i) && !caught(i) && peer[i].holds && (has(wanted, i) || peer[i].rooted && rule(COPY_THE_ROOTED)))
	}
}

inline countVotes() {
	unclosed = 0; outvoted = 0; infirm = 0;
	for (x : 0 .. SETS - 1) {
		present = 0; firm = 0;
		for (i : 0 .. PEERS - 1) {
			present = present | (has(voters(x), i) && witnesses(i, x) -> one(i) : 0);
			firm = firm | (peer[i].steady || !rule(SPARE_VOTE) -> one(i) : 0)
		}
		infirm = infirm | (two(present & firm) || present == voters(x) -> 0 : one(x));
		if
		:: !has(lists & infirm, x)
		:: has(lists & infirm, x) && OUTVOTES && two(heard & voters(x)) -> outvoted = outvoted | one(x)
		:: else -> unclosed = unclosed | (x == me.named -> rule(VOTERS_RENEW) : rule(VOTERS_CLOSE))
		fi
	}
}

inline oweVoters() {
	for (x : 0 .. SETS - 1) {
		if
		:: has(outvoted, x) && rule(OWE_THE_OUTVOTED) || has(debts, SETS + x) && has(infirm, x) ->
			me.owed = me.owed | one(SETS + x)
		:: else
		fi
	}
}

inline dateDebts() {
	dates = me.gap;
	for (x : 0 .. PEERS - 1) {
		dates = dates | (has(heard, x) && rule(DATES_TRAVEL) -> peer[x].gap : 0);
		if
		:: x < SETS && has(passed, x) && !paid(x) && (x == me.named -> rule(DATE_THE_NAMED) : rule(DATE_THE_CLOSING)) ->
			dates = dates | (rule(DATES_OVERHANG) -> 7 : 0) | saved << SETS
		:: else
		fi
	}
	me.gap = (me.owed -> dates : 0);
	for (x : 0 .. PEERS - 1) { peer[x].gap = peer[x].gap & ~(_pid == me.named -> one(_pid) : 0) }
	assert(has(me.gap, SETS) || me.holds || !saved)
}

inline renew() {
	gather(); countVotes();
	if
	:: !unclosed && anyRooted && (copied(me.named) || has(heard, _pid) || !rule(OWE_IN_PERSON)) ->
		me.owed = 0;
		for (x : 0 .. SETS - 1) {
			me.owed = me.owed | (has(wanted, x) && !paid(x) && rule(OWE_THE_UNCOPIED) -> one(x) : 0)
		}
		oweVoters();
		me.open = one(me.named); me.rooted = 1; me.informed = 0; me.leased = 1;
		me.steady = me.steady | me.owed == 0;
		me.holds = me.holds | anyHolds;
		forgetOwnDates();
		for (x : 0 .. PEERS * SETS - 1) {
			past[x] = past[x] | (has(peer[x / SETS].open, x % SETS) && x % SETS != peer[x / SETS].named -> one(_pid) : 0)
		}
		printf("peer %d renews set %d from group %d, owing %d\n", _pid, me.named, heard, me.owed);
		assert(me.owed != 0 || me.holds || !saved);
		if :: DATES -> dateDebts() :: else fi
	:: else
	fi;
	heard = 0
}

#define CHANGE_VIEW(s) \
	:: d_step { s != me.named && changes < CHANGES -> \
		changes++; me.named = s; me.open = me.open | one(s); past[_pid * SETS + s] = 0; \
		printf("peer %d names set %d\n", _pid, s) }

#define INVENT(s) \
	:: d_step { has(LIAR, _pid) && !has(me.open, s) -> me.open = me.open | one(s) } \
	:: d_step { has(LIAR, _pid) && !has(me.owed, s) -> me.owed = me.owed | one(s) }

#define MAYBE_POLL(q) \
	if \
	:: q != _pid && (peer[q].named == me.named || caught(q) && !rule(VOTES_AS_CAST)) -> heard = heard | one(q) \
	:: true \
	fi

#define settled(q, s) (peer[q].leased && peer[q].named == s && peer[q].open == one(s))
#define entrusted(s)  (!has(me.open, s) || s == me.named || has(past[_pid * SETS + s], me.named) || !rule(HEIRS_RENEW))

active [PEERS] proctype member() {
	founded;
end:	do
	CHANGE_VIEW(0) CHANGE_VIEW(1) CHANGE_VIEW(2)
	INVENT(0) INVENT(1) INVENT(2)

	:: atomic {
		me.named == _pid || has(STANDBYS, _pid) ->
		if
		:: heard = one(_pid)
		:: me.open == one(me.named) /* it may take the word of a group that leaves it out */
		fi;
		MAYBE_POLL(0); MAYBE_POLL(1); MAYBE_POLL(2); MAYBE_POLL(3);
		d_step { renew(); skip }
	}

	:: d_step {
		!saved && settled(_pid, _pid) ->
		me.holds = 1; saved = 1;
		for (x : 0 .. PEERS - 1) { peer[x].gap = has(peer[x].gap, _pid) << SETS }
		printf("peer %d saves the post\n", _pid)
	}

	:: d_step {
		me.named != _pid && settled(me.named, me.named) && entrusted(0) && entrusted(1) && entrusted(2) &&
		(me.open != one(me.named) || !me.rooted) && (me.owed == 0 || peer[me.named].owed == 0) ->
		me.open = one(me.named); me.owed = 0; me.gap = 0; me.rooted = 0; me.informed = 1;
		me.holds = me.holds && (peer[me.named].owed != 0 || !peer[me.named].holds) && rule(KEEP_WHILE_OWED);
		forgetOwnDates(); endLease();
		printf("peer %d leaves its past to peer %d\n", _pid, me.named)
	}

#if PASSES_OVER
	:: d_step {
		me.named != _pid && settled(me.named, me.named) && entrusted(0) && entrusted(1) && entrusted(2) &&
		me.open != one(me.named) ->
		me.owed = me.owed | me.open & ~one(me.named); me.open = one(me.named);
		forgetOwnDates();
		printf("peer %d takes its sets for closed, and owes them\n", _pid)
	}
#endif

#if OLD_DISK > 0
	:: d_step { has(OLD_DISK, _pid) && !restarted && backupOf == 0 -> backupOf = one(_pid); copy(backup, me) }
	:: d_step {
		backupOf == one(_pid) ->
		copy(me, backup); backupOf = 0; restarted = 1; me.steady = 0;
		backup.named = 0; backup.open = 0; backup.owed = 0; backup.rooted = 0; backup.informed = 0; backup.holds = 0;
		forgetOwnDates(); endLease();
		printf("peer %d restarts from an old disk\n", _pid)
	}
#endif
	od
}

/* Set 0 founded the network. */
init {
	d_step {
		for (i : 0 .. PEERS - 1) {
			peer[i].open = one(0); peer[i].rooted = i == 0; peer[i].leased = i == 0; peer[i].steady = 1
		}
		founded = 1
	}
}
