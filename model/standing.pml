/*
 * Standing by dynamic voting, through a sequence of cuts. docs/verify/model.md explains the
 * rules and the bounds.
 *
 * The network is four or five blocs of peers. A bloc's peers share their fate and act as one,
 * and its weight is their number, so the shares are the product's own.
 *
 * Properties: no bloc is Whole while one on another side of a cut has a level; among honest
 * peers with sound disks, no two sides have a level at all; and
 * no bloc is Whole, even by an earlier census, while one that has a level has ousted it.
 *
 * With HEALS, ending every cut in any state lets the network go on. With WAKES, neither
 * seating a returner nor becoming one leaves a network with nobody Whole.
 *
 * Groups of blocs are bit masks. -DWITHOUT=RULE takes one rule out, and a property
 * must then fail.
 */

#define SHARES_EXCLUDE   1
#define SEATED_VOTES     2
#define UNSTRUCK_SIDES   3
#define BACKED_SIDES     4
#define DROP_BY_VOTE     5
#define DURABLE_STRIKES  6
#define ENTER_BY_VOTE    7
#define RESEAT_BY_VOTE   8
#define LONGER_LISTS     9
#define OUST_BY_VOTE    10
#define VOTES_EXPIRE    11
#define FRESH_VOTERS    12
#define WORST_WHOLE     13
#define WORST_SPLIT     14
#define STRUCK_UNSURE   15
#define SHORT_VOTERS    16
#define STRUCK_ENTRANTS 17
#define MAJORITY_ONLY   18
#define BETTER_LENDER   19
#define RETURNERS_LIST  20
#define GIVE_UP_BY_VOTE 21
#define RETIRE_THE_DEAD 22
#define NO_OTHERS_RUN   23
#define BACKED_KEEPERS  24
#define UNSURE_DROPPERS 25
#define LISTS_REMEMBERED 26
#define YIELD_BY_DATES  27
#define RESTORED_YIELDS 28
#define SPLIT_IS_STUCK  29
#define MEET_THE_SEATED 30
#define DROPS_REMEMBER  31
#define COPY_A_SEAT     32
#define ROOM_FOR_RETURNERS 33
#define LENDERS_NEED_VOTES 34
#define STRIKE_THE_SPARE 35
#define NO_VOTE_FOR_GUESTS 36
#define GIVE_UP_THE_MET 37
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

/* Bounds. Evictions, admissions and censuses are not limited in number. */
#ifndef WEIGHTS
#define WEIGHTS 19430137 /* two digits a bloc, and at most 255 in all */
#endif
#ifndef NEWCOMERS
#define NEWCOMERS 0 /* the blocs that have yet to join */
#endif
#ifndef JOINERS
#define JOINERS 0   /* more that have, and that enrol as returners do */
#endif
#ifndef COPIED
#define COPIED 0    /* those of both whose seats a bloc may copy from its voters */
#endif
#ifndef GUESTS
#define GUESTS 0    /* those that a bloc takes as guests, as if its last census had found it Split */
#endif
#ifndef HEALS
#define HEALS 0     /* 1 checks, in every state, what a heal would lead to */
#endif
#ifndef WAKES
#define WAKES 0     /* 1 checks that, and lets returners' votes count for as little as in the product */
#endif
#ifndef BORROWERS
#define BORROWERS 0 /* the blocs that may give up their baseline */
#endif
#ifndef CUTS
#define CUTS 2      /* changes of the cut */
#endif
#ifndef BRIDGES
#define BRIDGES 0   /* 1 lets a cut part just blocs 2 and 3, and the level of 3 outlast a change */
#endif
#ifndef RESTARTS
#define RESTARTS 0  /* 1 lets strikes wait for the disk, and restarts undo them */
#endif
#ifndef DAYS
#define DAYS 0      /* 1 lets a day pass at any time, after which a Split bloc gives up on the silent */
#endif
#ifndef MORTAL
#define MORTAL 0    /* the blocs that may die, and then be retired by any of the others */
#endif
#ifndef MOVERS
#define MOVERS 0    /* those of them that nobody retires, since newcomers are the same peers at new places */
#endif
#ifndef REPLACED
#define REPLACED 0  /* the blocs that stop for good once all have seated the joiners. Disks go back only when they have been dropped */
#endif
#ifndef LIARS
#define LIARS 0     /* the weight of members that are on every side and vote for everything, as copies may */
#endif
#ifndef OLD
#define OLD 0       /* the blocs that may go back to their first disks */
#endif

#ifndef FIFTH
#define FIFTH 0     /* the weight of a fifth bloc */
#endif
/* SIDES, if defined, fixes the side that each cut names: two digits a cut, from the right. */

#if FIFTH > 0
#define BLOCS 5
#else
#define BLOCS 4
#endif
#define ALL          ((1 << BLOCS) - 1)
#define FIRST        (ALL & ~NEWCOMERS & ~JOINERS)
#define one(i)       (1 << (i))
#define has(mask, i) (((mask) >> (i)) & 1)
#define weigh(m)     (has(m, 0) * (WEIGHTS / 1000000) + has(m, 1) * (WEIGHTS / 10000 % 100) + \
	has(m, 2) * (WEIGHTS / 100 % 100) + has(m, 3) * (WEIGHTS % 100) + has(m, 4) * FIFTH)
#define WHOLE_SHARE  (rule(SHARES_EXCLUDE) -> 62 : 50)

typedef Bloc {
	unsigned reach : 5;
	unsigned live : 5;   /* its table */
	unsigned listed : 5;
	unsigned counts : 5;
	unsigned struck : 5;
	unsigned fresh : 5;  /* seated since the earlier census, and so within a Term */
	unsigned disowned : 5; /* those that were dropped with its vote as a newcomer */
	unsigned evicted : 5;  /* those of COPIED that its table has lost before */
	unsigned later : 5;    /* the joiners that have enrolled since it was last Whole */
	unsigned guests : 5;   /* those of GUESTS that it has come to list since a census found it Whole */
	unsigned gone : 5;     /* with DAYS, the newcomers that it has dropped */
	byte heardOf;          /* the longer list that its voters had when it last changed its baseline, or 0 */
	unsigned unsaved : 5 /* strikes that a restart would undo */
}

Bloc bloc[BLOCS];
byte cuts;
byte returning = JOINERS; /* the blocs that have given up their baseline, and have yet to enrol again */
byte yielded; /* those of them that report their successors' list in place of their own */
byte dead;
bit bridged;
byte earlier, backers; /* a bloc that is still Whole by an earlier census, and its voters then */

/* What a census would find now. */
byte whole, split;
byte unsure; /* the newcomers that have disowned some, and have since seated one of those or are short */
byte ripe; /* the returning that would be Whole by their own baseline */

hidden byte weight[32], turn, actor, before;
hidden byte p, q, u, answer, seats, sides[BLOCS], keeps[BLOCS], backed, shorts, worst, latest, longest, longer, agree, carried, outvoted, entered, dropped, stricken, ahead, changed;

#define share(votes, total) (100 * weight[votes] >= WHOLE_SHARE * (total))
#define most(votes, total)  (100 * weight[votes] > (rule(MAJORITY_ONLY) -> 50 : 40) * (total))
#define honest(m) (weight[m] - LIARS) /* every group's weight includes the liars' */
#define me bloc[p]
#define borrowing (NEWCOMERS | returning)
#define outranked(b) (!has(whole, b) && (bloc[b].reach & (whole | (has(split, b) -> 0 : split))) != 0)
#define lent(b) (has(returning, b) && (bloc[b].reach & whole) != 0)

#define firm    (me.counts & ~(rule(STRUCK_UNSURE) -> me.struck : 0))
#define listOf(b, omitted) weight[bloc[b].listed & ~bloc[b].guests & ~(bloc[b].struck & (omitted))]
#define met     (me.listed & ~(me.guests & ~me.reach))
#define unknown (longest - weight[met])

/*
 * Sets longest to the weight that p lists, or that over 28% of its voters list, if that is more.
 * Sets worst to the least favourable baseline that another side may have, which has no entering
 * member if p's own is known to be the latest. The omitted are left out of the lists of those who have struck them.
 */
inline widen(omitted) {
	answer = me.reach & me.listed;
	longest = weight[met];
	latest = (me.counts & ~answer) == 0;
	for (q : 0 .. BLOCS - 1) {
		latest = latest && !(has(me.counts & ~borrowing, q) && weight[bloc[q].counts] > weight[me.counts]);
		longer = 0;
		for (u : 0 .. BLOCS - 1) {
			longer = longer | (has(answer & me.counts & ~(rule(RETURNERS_LIST) -> yielded : borrowing), u) && listOf(u, omitted) >= listOf(q, omitted)) << u
		}
		longest = (rule(LONGER_LISTS) && 100 * honest(longer) > 28 * weight[answer & me.counts] && listOf(q, omitted) > longest ->
			listOf(q, omitted) : longest)
	}
	worst = firm | met & ~answer & (latest -> me.counts : ALL)
}

#define surelyOf(votes, all) (4 * weight[votes] >= 3 * weight[all] || 2 * weight[(votes) & ~unsure] >= weight[all])
#define surely(votes)  surelyOf(votes, me.counts)
#define carries(votes) (share((votes) & me.counts, weight[me.counts]) && surely((votes) & me.counts) && share(votes, longest) && \
	(share((votes) & worst, weight[worst] + (latest -> 0 : unknown)) || !rule(WORST_WHOLE)))
#define largest   (weight[me.counts | met & ~answer & (rule(WORST_SPLIT) -> ALL : 0) & ~(rule(STRUCK_ENTRANTS) -> 0 : me.struck)] + \
	(me.heardOf > longest -> me.heardOf : longest) - weight[met])
#define judges    (answer & me.counts & ~borrowing)
#define overruled (2 * honest(judges & shorts) > weight[judges] && rule(SHORT_VOTERS))

/* The voters of p that have a bloc in one of their masks. */
#define having(mask, b) (me.reach & me.listed & (has(bloc[0].mask, b) | has(bloc[1].mask, b) << 1 | \
	has(bloc[2].mask, b) << 2 | has(bloc[3].mask, b) << 3 | has(bloc[BLOCS - 1].mask, b) << (BLOCS - 1)))
#define unstruck   (having(counts, p) & ~having(struck, p) & ~me.struck)
/* Voters that have yet to give p its first seat back it, though they give it no level. */
#define awaiting   (has(COPIED, p) -> having(live, p) & ~having(counts, p) & ~having(evicted, p) & ~me.struck & ~returning & ~unsure : 0)
#define seatingMe  (rule(SEATED_VOTES) -> unstruck & having(live, p) : me.reach & me.listed)
#define knowers(b) (has(FIRST, b) || !rule(GIVE_UP_THE_MET) -> ALL : having(listed, b) | having(gone, b))
#define promised(b) (has(earlier, b) && rule(VOTES_EXPIRE) -> backers : 0)
#define freshVoters (rule(FRESH_VOTERS) -> me.fresh : 0)
#define freshAskers having(fresh, p) /* those to whom p is fresh */

/* Finds every bloc's level, and checks the properties. */
inline survey() {
	whole = 0; split = 0; backed = 0; shorts = 0; unsure = 0;
	for (p : 0 .. BLOCS - 1) {
		shorts = shorts | (!share(firm & unstruck, weight[firm])) << p;
		unsure = unsure | WAKES * returning & one(p) | ((me.disowned & (has(shorts, p) -> ALL : me.counts)) != 0 && rule(UNSURE_DROPPERS)) << p
	}
	for (p : 0 .. BLOCS - 1) {
		widen(0);
		seats = seatingMe | answer & ~me.counts;
		keeps[p] = having(counts, p) | answer & ~me.counts;
		sides[p] = (rule(UNSTRUCK_SIDES) -> unstruck : answer) & ~returning & ~unsure;
		whole = whole | (carries(seats) && !overruled) << p;
		backed = backed | (most((sides[p] | awaiting) & me.counts, largest) || has(whole, p) ||
			carries(keeps[p]) || !rule(BACKED_SIDES)) << p
	}
	for (p : 0 .. BLOCS - 1) {
		widen(0);
		keeps[p] = keeps[p] & (rule(BACKED_KEEPERS) -> backed | ~me.counts : ALL);
		split = split | carries(keeps[p]) << p;
		split = split | most(sides[p] & backed & me.counts, largest) << p
	}
	ripe = whole & returning;
	whole = whole & ~borrowing & ~dead; split = split & ~borrowing & ~dead;

	for (p : 0 .. BLOCS - 1) {
		me.later = (has(whole, p) -> 0 : me.later);
		me.guests = me.guests & me.listed & ~me.counts;
		assert(!has(whole | split, p) || bridged || (whole & ~me.reach) == 0);
		assert(!has(split, p) || bridged || LIARS + OLD > 0 || (split & ~me.reach) == 0);
		for (q : 0 .. BLOCS - 1) {
			answer = me.reach & me.counts;
			agree = answer & ~having(live, q) & ~promised(q) & ~freshVoters & ~freshAskers;
			assert(!(has(whole | split, p) && has(me.listed & ~me.live & (whole | earlier) & ~me.reach, q) &&
				(4 * weight[agree] >= 3 * weight[answer] && !share(me.counts & ~agree, weight[me.counts]) ||
				share(agree, weight[me.counts]) || !rule(OUST_BY_VOTE))))
		}
	}
}

/* A table takes in all evictions and admissions at once. A borrower seats all of its table without a vote. */
inline follow(who) {
	p = who;
	me.evicted = me.evicted | me.live & ~me.reach & COPIED;
	me.guests = me.guests | (has(borrowing, p) -> 0 : me.reach & ~me.listed & GUESTS);
	me.live = me.reach; me.listed = me.listed | me.live;
	me.counts = me.counts | (has(borrowing, p) -> me.live : 0);
	me.struck = me.struck & ~(has(returning, p) -> me.live : 0);
	printf("bloc %d has table %d\n", p, me.live)
}

/* Makes the changes of the baseline that a census carries. */
inline amend(who) {
	p = who; me.guests = me.guests & ~(has(whole, p) -> me.live : 0);
	widen(0); carried = 0; outvoted = 0;
	for (q : 0 .. BLOCS - 1) {
		agree = (has(me.live, q) -> having(live, q) & ~(rule(NO_VOTE_FOR_GUESTS) -> having(guests, q) : 0) :
			answer & ~(having(listed, q) & ~having(struck, q)) & ~promised(q) & ~freshVoters & ~(rule(DURABLE_STRIKES) -> having(unsaved, q) : 0));
		carried = carried | carries(agree) << q;
		outvoted = outvoted | (most(agree & firm & unstruck & ~returning & knowers(q), weight[me.counts | met & ~agree] + unknown) ||
			!rule(GIVE_UP_BY_VOTE)) << q
	}
	entered = me.live & (me.struck & (rule(RESEAT_BY_VOTE) -> carried : ALL) |
		~me.struck & (rule(ENTER_BY_VOTE) -> (has(whole, p) -> carried : 0) : ALL));
	for (q : 0 .. BLOCS - 1) { /* one at a time, while the votes that are sure stay enough */
		agree = me.counts | entered & (2 * one(q) - 1);
		entered = entered & ~((WAKES && has(unsure & ~me.counts, q) && rule(ROOM_FOR_RETURNERS) && !surelyOf(agree & answer, agree)) << q)
	}
	dropped = me.struck & ~me.live & (has(whole, p) -> (rule(DROP_BY_VOTE) -> carried : ALL) : DAYS * outvoted);
	changed = entered & ~me.counts | (rule(DROPS_REMEMBER) -> dropped : 0);
	me.fresh = me.fresh | (earlier != 0 -> entered & (~me.counts | me.struck) : 0);
	for (q : 0 .. BLOCS - 1) { bloc[q].disowned = bloc[q].disowned | (has((NEWCOMERS | JOINERS & returning) & answer, q) -> dropped & (~bloc[q].listed | bloc[q].struck) : 0) }
	me.gone = me.gone | DAYS * (dropped & ~FIRST);
	me.listed = me.listed & ~dropped;
	me.counts = (me.counts | entered) & ~dropped;
	me.struck = me.struck & ~entered & ~dropped;
	widen(dropped);
	me.heardOf = (!has(whole, p) -> me.heardOf :
		(unknown > 0 && (me.heardOf > 0 || changed != 0) && rule(LISTS_REMEMBERED) -> longest : 0));
	/* It may also follow the rest of its table, if all of those are Whole and count just that table. */
	ahead = one(p);
	for (q : 0 .. BLOCS - 1) {
		ahead = ahead | (has(whole & me.reach, q) && bloc[q].counts == me.live && (bloc[q].listed & ~bloc[q].struck) == me.live) << q
	}
	ahead = me.live != one(p) && (me.live & ~(ahead & me.counts & ~me.struck)) == 0;
	stricken = (DAYS || has(whole, p) && (ahead || share(me.counts & me.live & ~me.struck, weight[me.counts])) ->
		me.listed & ~me.live & ~me.struck : 0);
	agree = seatingMe & ~stricken | answer & ~me.counts;
	stricken = stricken & ~(WAKES && rule(STRIKE_THE_SPARE) && !carries(agree) -> seatingMe : 0);
	me.struck = me.struck | stricken;
	me.unsaved = (me.unsaved | RESTARTS * stricken) & me.struck;
	printf("bloc %d lists %d, counts %d and has struck %d\n", p, me.listed, me.counts, me.struck)
}

#define unseated(b) (bloc[b].live & ~bloc[b].counts & COPIED & ~bloc[b].evicted)

/* With half of its baseline, a bloc seats those whom over 28% of that side have, unless it has evicted them before. */
inline learn(who) {
	p = who; widen(0); entered = 0;
	for (q : 0 .. BLOCS - 1) {
		agree = me.counts & unstruck & ~borrowing & having(live, q) & (rule(COPY_A_SEAT) -> having(counts, q) & ~having(struck, q) : ALL);
		entered = entered | (has(unseated(p), q) && 2 * weight[me.counts & unstruck] >= weight[me.counts] &&
			100 * weight[agree] > 28 * weight[me.counts & unstruck]) << q
	}
	me.heardOf = (entered != 0 && unknown > 0 && longest > me.heardOf -> longest : me.heardOf);
	me.fresh = me.fresh | (earlier != 0 -> entered : 0);
	me.counts = me.counts | entered;
	printf("bloc %d copies the seats of %d\n", p, entered)
}

/* A borrower with a Whole lender strikes all that it has evicted, and drops them by the votes of those who answer. */
inline prune(who) {
	p = who; answer = me.reach & me.counts; dropped = 0;
	for (q : 0 .. BLOCS - 1) {
		dropped = dropped | (has(me.struck & ~me.live, q) && share(answer & ~(having(listed, q) & ~having(struck, q)), weight[answer])) << q
	}
	me.listed = me.listed & ~dropped; me.counts = me.counts & ~dropped;
	me.struck = me.listed & ~me.live;
	printf("borrower %d counts %d and has struck %d\n", p, me.counts, me.struck)
}

/* It goes by its own baseline again once that shows it Whole, and most lenders seat it in one that is within an eighth of it. */
inline enrol(who) {
	p = who; answer = me.reach & me.listed & ~borrowing; agree = 0;
	for (q : 0 .. BLOCS - 1) {
		agree = agree | (8 * weight[bloc[q].counts ^ me.counts] <= weight[me.counts]) << q
	}
	agree = agree & answer & having(counts, p) & having(live, p) & ~having(struck, p);
	returning = returning & ~((has(ripe, p) && 2 * weight[agree] > weight[answer]) << p);
	yielded = yielded & returning; me.disowned = me.disowned * has(returning, p);
	for (q : 0 .. BLOCS - 1) { bloc[q].later = bloc[q].later | JOINERS & one(p) & ~returning }
	printf("blocs %d still borrow\n", returning)
}

/* A bloc with no level gives up its baseline if all who answer have enrolled since it was Whole, and count just themselves and it. */
inline yield(who) {
	p = who; answer = me.reach & me.listed; agree = one(p);
	for (q : 0 .. BLOCS - 1) {
		agree = agree | (has(~me.counts & ~borrowing & (rule(YIELD_BY_DATES) -> me.later : ALL), q) &&
			bloc[q].counts == answer && bloc[q].listed == answer && bloc[q].struck == 0) << q
	}
	yielded = yielded | (answer != one(p) && (answer & ~agree) == 0 && rule(RESTORED_YIELDS)) << p;
	returning = returning | yielded;
	me.counts = me.counts | (has(yielded, p) -> me.live : 0);
	printf("blocs %d have yielded\n", yielded)
}

#define mayYield(b) (JOINERS > 0 && has(bloc[b].reach & ~(whole | split | borrowing), b))
#define living      (ALL & ~dead)
#define givesUp     (turn >= 4 * BLOCS && !has(whole | borrowing, actor) && whole != 0)
#define ROUNDS      12

/*
 * Those who are alive meet, and take turns. All must come to be Whole on their own baselines, or
 * else all must be stuck, from where revive.pml goes on. After some rounds, one Whole lender will do.
 */
inline heal() {
	for (p : 0 .. BLOCS - 1) { me.reach = living * has(living, p) }
	for (turn : 0 .. ROUNDS * BLOCS - 1) {
		survey(); actor = turn % BLOCS;
		if
		:: whole == (living & ~NEWCOMERS) -> break
		:: else
		fi;
		if
		:: !has(living, actor)
		:: has(living, actor) && bloc[actor].live != living -> follow(actor)
		:: else ->
			if
			:: lent(actor) -> prune(actor); enrol(actor)
			:: has(whole, actor) || has(split, actor) && !givesUp -> amend(actor)
			:: givesUp -> returning = returning | one(actor); follow(actor)
			:: mayYield(actor) && !givesUp -> yield(actor)
			:: else
			fi
		fi
	}
	survey();
	assert(whole == (living & ~NEWCOMERS) || whole == 0 && (dead & ~MOVERS) == 0 && (split == 0 || rule(SPLIT_IS_STUCK)))
}

/* Bloc 0 is on the side that is not named. A bridged cut parts the two blocs that are. */
inline cut(side, isBridged) {
	cuts++; bridged = isBridged;
	for (p : 0 .. BLOCS - 1) {
		me.reach = (has(side, p) -> (bridged -> ALL & ~side | one(p) : side) : (bridged -> ALL : ALL & ~side)) & ~dead
	}
	printf("blocs %d are cut off, bridged %d\n", side, bridged)
}

#define atRest(b) (has(dead, b) || has(whole, b) && bloc[b].counts == living)
#define settled   (atRest(0) && atRest(1) && atRest(2) && atRest(3) && atRest(BLOCS - 1))
#define own bloc[_pid]
/* The lenders still count it in full, and are too few to be Whole by themselves. */
#define onlyMisses(b) (!has(whole & own.reach, b) || has(bloc[b].counts & ~bloc[b].struck, _pid) && !share(whole & own.reach, weight[bloc[b].counts]))
#define needsMyVote (WAKES && rule(LENDERS_NEED_VOTES) && onlyMisses(0) && onlyMisses(1) && onlyMisses(2) && onlyMisses(3))
#define named     (own.listed & (rule(RETIRE_THE_DEAD) -> dead & ~MOVERS : ~own.reach))
#define mayRetire (has(whole | split, _pid) || (own.reach | dead) == ALL || !rule(NO_OTHERS_RUN))
#define retirable (mayRetire && !has(dead, _pid) -> named : 0)

/*
 * The operators' word takes members out of a baseline with no level and no vote. Voters may expect a member that
 * the bloc does not list, and may with the silent have seated it. The bloc then waits, or gives up its baseline if it has no level.
 */
inline retire() {
	p = _pid; ahead = 0;
	for (q : 0 .. BLOCS - 1) {
		agree = having(listed, q) & (has(me.reach, q) -> ALL : (whole | split) & ~having(struck, q));
		ahead = ahead || !has(me.listed | dead, q) && agree != 0 && share((agree | ~me.reach) & me.counts, weight[me.counts]) &&
			rule(MEET_THE_SEATED)
	}
	dropped = (ahead && has(whole | split, p) -> 0 : dropped);
	returning = returning | (ahead && !has(whole | split | borrowing, p)) << p;
	own.evicted = own.evicted | dropped & COPIED; own.live = own.live & ~dropped; own.listed = own.listed & ~dropped;
	own.counts = own.counts & ~dropped; own.struck = own.struck & ~dropped; own.heardOf = (dropped -> 0 : own.heardOf);
	printf("bloc %d retires %d\n", _pid, dropped)
}

active [BLOCS] proctype peers() {
end:	do
	:: d_step { own.live != own.reach -> follow(_pid); survey(); skip }
	:: d_step { has(whole | split, _pid) && (own.live != own.counts || own.live != own.listed || own.struck != 0 || own.heardOf > 0) ->
		before = whole; amend(_pid); survey(); assert(!WAKES || before == 0 || whole != 0)
	}
	:: d_step { !has(whole | borrowing, _pid) && unseated(_pid) != 0 -> learn(_pid); survey(); skip }
#if JOINERS > 0
	:: d_step { mayYield(_pid) -> yield(_pid); survey(); skip }
#endif
#if BORROWERS + JOINERS > 0
	:: d_step {
		has(BORROWERS & ~returning & own.reach, _pid) && (outranked(_pid) || !rule(BETTER_LENDER)) && !needsMyVote ->
		before = whole; returning = returning | one(_pid); printf("bloc %d borrows\n", _pid); follow(_pid); survey();
		assert(!WAKES || before == 0 || whole != 0)
	}
	:: d_step { lent(_pid) && own.listed != own.live -> prune(_pid); survey(); skip }
	:: d_step { lent(_pid) -> enrol(_pid); survey(); skip }
#endif
#if MORTAL > 0
	:: d_step {
		has(MORTAL & own.reach, _pid) -> dead = dead | one(_pid); printf("bloc %d dies\n", _pid);
		for (p : 0 .. BLOCS - 1) { me.reach = me.reach & ~dead }
		survey(); skip
	}
	:: d_step { retirable != 0 -> dropped = retirable; retire(); survey(); skip }
	:: d_step { retirable != 0 -> dropped = retirable; dropped = dropped & ~(dropped - 1); retire(); survey(); skip }
#endif
#if OLD > 0
	:: d_step {
		has(OLD & own.reach, _pid) && (REPLACED == 0 || dead != 0 && settled) ->
		own.later = JOINERS & ~returning; own.live = FIRST; own.listed = own.live; own.counts = own.live; own.struck = 0;
		printf("bloc %d goes back to its first disk\n", _pid); survey(); skip
	}
#endif
#if RESTARTS > 0
	:: d_step { own.unsaved != 0 -> own.unsaved = 0; printf("bloc %d saves\n", _pid) }
	:: d_step { own.unsaved != 0 -> own.struck = own.struck & ~own.unsaved; own.unsaved = 0; printf("bloc %d restarts\n", _pid); survey(); skip }
#endif
	od
}

#ifdef SIDES
int sidesLeft = SIDES;
#else
byte side;
#endif

active proctype network() {
	d_step {
		for (u : 0 .. ALL) { weight[u] = weigh(u) + LIARS }
		for (p : 0 .. BLOCS - 1) {
			me.reach = ALL; me.live = FIRST | one(p); me.listed = me.live; me.counts = me.live
		}
		survey(); skip
	}
end:	do
#ifdef SIDES
	:: d_step { sidesLeft != 0 -> cut(sidesLeft % 100, 0); sidesLeft = sidesLeft / 100; survey(); skip }
#else
	:: atomic {
		cuts < CUTS -> select (side : 0 .. 7);
		d_step { side = 2 * side; cut(side, 0); side = 0; survey(); skip }
	}
#endif
#if REPLACED > 0
	:: d_step { dead == 0 && settled -> dead = REPLACED; cut(0, 0); survey(); skip }
#endif
#if HEALS
	:: d_step { printf("all meet\n"); heal(); cuts = CUTS }
#endif
#if BRIDGES > 0
	:: d_step { cuts < CUTS -> cut(12, 1); survey(); skip }
	:: d_step { earlier == 0 && has(whole, 3) -> p = 3; earlier = one(p); backers = seatingMe; printf("bloc 3 takes a census\n") }
	:: d_step {
		earlier != 0 -> earlier = 0; backers = 0;
		for (p : 0 .. BLOCS - 1) { me.fresh = 0 }
		printf("its level runs out\n"); survey(); skip
	}
#endif
	od
}
