/*
 * How a hand-over that nothing signs spreads among the five replicas of its shard.
 * A replica that shows it to a fellow "offers" it. handover.pml takes it from there.
 *
 * Either replicas 3 and 4 are hostile, and show it to whom they like, or up to two
 * replicas crash and have their places taken by standbys that never made it.
 *
 * Once the child has the post, the drain may take away the records that made the hand-over
 * credible. A liar may also plant a post in the child of one that it has invented.
 *
 * Properties: once a post is saved in the child and is due, a reader who hears any
 * three sure replicas reads the child, and no honest one is left without it; and a
 * hand-over that no honest replica could have made is never copied by one that has a
 * lease without the hostile ones.
 *
 * -DWITHOUT=RULE takes one rule out, and a property must then fail.
 */

#define QUORUM_REDIRECTS   1
#define OFFER_HOLDS_LEASE  2
#define COPY_CREDIBLE      3
#define COPY_ONLY_CREDIBLE 4
#define PAIR_ONLY_OVERDUE  5
#define READ_ON_ONE_WORD   6
#define DOUBT_UNTIL_ASKED  7
#define COPY_BY_CHILD      8
#define CHILD_IN_EARNEST   9
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#ifndef HOSTILE
#define HOSTILE 0 /* 0, or 24 for replicas 3 and 4 */
#endif

#define ALL          31
#define HONEST       (ALL & ~HOSTILE)
#define one(i)       (1 << (i))
#define has(mask, i) (((mask) >> (i)) & 1)
#define count(mask)  (has(mask, 0) + has(mask, 1) + has(mask, 2) + has(mask, 3) + has(mask, 4))

/* Each of these is a mask of replicas. */
byte fact;     /* the honest ones that hold the hand-over */
byte current;  /* those whose lease began after the post was saved */
byte down;
byte asking;   /* those that have passed it over, and have yet to ask the child */
byte needed;   /* those of them that had no lease without its offer */
byte doubt;    /* those of them whose pages are partial meanwhile */

bit called;    /* records have called for it, as they must for an honest replica to make it */
bit drained;   /* they are now in the child alone */
bit planted;
bit saved;
bit starved;   /* some honest replica has had no lease without the hostile ones */
byte crashes;

#define credible (called && !drained)

/* Without that rule a report counts whatever its sender offers, so nothing makes a replica look at the offer. */
#define passedBy (!rule(OFFER_HOLDS_LEASE))

inline forget(mask) {
	asking = asking & ~(mask); needed = needed & ~(mask); doubt = doubt & ~(mask)
}

/*
 * A poll's reply brings its sender's offer. The renewal leaves out those that made one
 * if it can, and else waits until it is overdue. Then the offer is copied or passed over.
 * The drain waits a lease time, so a replica that first hears of it afterwards had no lease.
 */
inline renew(heard, offers) {
	overdue = count(heard & ~offers) < 2 && rule(OFFER_HOLDS_LEASE);
	starved = starved || (overdue && count(heard & HONEST) < 2);
	if
	:: count(offers) >= 3 ||
	   (count(offers) == 2 && (overdue || !rule(PAIR_ONLY_OVERDUE))) ||
	   (offers != 0 && (credible || !rule(COPY_ONLY_CREDIBLE)) && (overdue || (rule(COPY_CREDIBLE) && !passedBy))) ->
		fact = fact | one(_pid); printf("replica %d copies it from %d\n", _pid, offers)
	:: else ->
		if
		:: offers != 0 && !passedBy ->
			asking = asking | one(_pid);
			needed = needed | (overdue -> one(_pid) : 0);
			doubt = doubt | (rule(DOUBT_UNTIL_ASKED) && (overdue || (drained && !has(current, _pid))) -> one(_pid) : 0)
		:: else
		fi
	fi;
	forget(fact);
	current = current | (saved -> one(_pid) : 0)
}

active [5] proctype replica() {
	byte heard, lying;
	bit overdue;

	has(HONEST, _pid);
end:	do
	:: d_step { credible && !has(fact | down, _pid) -> fact = fact | one(_pid); forget(fact); printf("replica %d makes it\n", _pid) }
	:: atomic {
		!has(down, _pid) ->
		select(heard : 0 .. ALL); select(lying : 0 .. HOSTILE / 8);
		heard = heard & ~down & ~one(_pid);
		/* With two hostile replicas a post, too, spreads only because the honest ones hear each other. */
		if
		:: count(heard) >= 2 && (!HOSTILE || !called || (HONEST & ~heard) == one(_pid)) ->
			renew(heard, (heard & (fact | lying * 8)))
		:: else
		fi;
		heard = 0; lying = 0; overdue = 0;
		assert(called || starved || fact == 0)
	}
	:: d_step {
		has(asking, _pid) ->
		if
		:: (saved || planted) && rule(COPY_BY_CHILD) && (has(needed, _pid) || drained || !rule(CHILD_IN_EARNEST)) ->
			fact = fact | one(_pid); printf("replica %d copies it on the child's word\n", _pid)
		:: else -> assert(!drained)
		fi;
		forget(one(_pid));
		assert(called || starved || fact == 0)
	}
	:: d_step {
		!HOSTILE && crashes < 2 && !has(down, _pid) ->
		crashes++; down = down | one(_pid); fact = fact & ~down; current = current & ~down; forget(down);
		printf("replica %d crashes\n", _pid)
	}
	/* Its successor takes part once it has renewed through a majority of the old set. */
	:: d_step {
		has(down, _pid) && (!saved || (ALL & ~down & ~current) == 0) ->
		down = down & ~one(_pid); printf("a standby takes place %d\n", _pid)
	}
	od
}

active proctype client() {
	byte heard;

	if
	:: called = 1
	:: HOSTILE -> planted = 1
	:: true
	fi;
	atomic {
		count(fact | HOSTILE) >= (rule(QUORUM_REDIRECTS) -> 3 : 2) ->
		saved = 1; printf("a post is saved in the child\n")
	}
	if
	:: called -> drained = 1; printf("the drain drops the records\n")
	:: true
	fi;
	/* Hostile replicas deny it to the reader. One that they forced on a starved replica took a third fault. */
	atomic {
		select(heard : 0 .. ALL);
		if
		:: count(heard) == 3 && (heard & ~((current & ~doubt) | HOSTILE)) == 0 && (called || !starved) ->
			printf("a reader hears %d\n", heard);
			assert(count(heard & fact) >= (rule(READ_ON_ONE_WORD) -> 1 : 3))
		:: else
		fi
	}
}
