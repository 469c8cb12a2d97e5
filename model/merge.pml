/*
 * Re-forming and merging, for one range and one post, with sets of three and a
 * quorum of two. docs/verify/model.md explains the rules and the bounds.
 *
 * The peers are the first that follow the range, in ring order. A cut parts them
 * into the far side, which re-forms the set and saves the post, and the near side,
 * which knows nothing of that. Two near peers are followed: the caller, a replica,
 * and a fellow, which has a history of the range too.
 *
 * Property: when the caller answers without the partial flag, it holds the post if
 * the post is saved. Groups of peers are bit masks. -DWITHOUT=RULE takes one rule
 * out, and the property must then fail.
 */

#define EVICTION_BREAKS    1
#define SPLIT_BREAKS       2
#define SPLIT_STAYS_BROKEN 3
#define CONTEST_BREAKS     4
#define UNBROKEN_ANCHOR    5
#define ANCHOR_STANDS      6
#define NEAR_THE_RANGE     7
#define SPONSORS           8
#define ROLL_LENGTH        9
#define ONLY_CONSTANTS    10
#define OWN_ABSENTEES     11
#define OTHERS_ABSENTEES  12
#define OWED_MEMBERS      13
#define UNDER_A_QUORUM    14
#define DISTRUST_RESTART  15
#define NO_RIVAL_SET      16
#define KEEP_UNTIL_WHOLE  17
#define RETIRED_UNHEARD   18
#define RETIRING_BREAKS   19
#define NO_BROKEN_EXCUSE  20
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#define PEERS       7
#define SET         3
#define QUORUM      2
#define SPLIT_RANKS 3
#define ROLL        (rule(ROLL_LENGTH) -> SPLIT_RANKS + 1 : SET)

#define one(i)       (1 << (i))
#define has(mask, i) (((mask) >> (i)) & 1)
#define before(i)    (one(i) - 1)
#define count(m)     (has(m, 0) + has(m, 1) + has(m, 2) + has(m, 3) + has(m, 4) + has(m, 5) + has(m, 6))

/*
 * UNEVEN:  the far side is Whole, and drops the near side.
 * HALVES:  both are Split.
 * BRIDGED: both are Whole, until the near peers that the set passes over are ousted.
 * LOST:    the far side are lost replicas of a set that the caller owes.
 */
mtype = { UNEVEN, HALVES, BRIDGED, LOST };
mtype cut;

byte far;
byte newcomers; /* far peers that joined during the cut */
byte set;       /* the far side's */
byte sponsors;  /* its enrolled peers that are near enough to save writes */
byte caller, fellow;

bit confirmed;  /* the set may save writes, and may go on doing so after the heal */
byte acks, holders, restarted;
bit retiring;   /* operators retire whoever does not answer */
byte sealed;    /* those that take no more writes for the far side's set */

/* Masks of the caller and the fellow. */
byte unaware;   /* still Whole by a census from before the cut, or from before they were ousted */
byte back;      /* Whole again */
byte broken;
byte copied;    /* they have the post */
bit lister;     /* the fellow stayed with the far side as a voter: it has had no break, and has that side's set open */

byte i, present, walked, constants, unheard, namers;

#define saved        (count(acks) >= QUORUM)
#define both         (one(caller) | one(fellow))
#define passedOver(p) (set > one(p))
#define stands(p)    (has(unaware | back, p) || cut == HALVES)
#define unflagged    (has((unaware | back) & ~broken, caller))
#define enrolled     (cut == UNEVEN -> far & ~newcomers : ~newcomers) /* in the baseline throughout */

/* standing.pml shows that at some moment no peer which the set passes over is Whole. */
#define mayConfirm (((unaware | back) & (cut == BRIDGED && !passedOver(fellow) -> one(caller) : both)) == 0)

#define mayAcknowledge(p) (confirmed && has(set & ~sealed & ~acks, p) && !saved && \
	(cut == LOST || count(before(p) & enrolled) <= SPLIT_RANKS || !rule(NEAR_THE_RANGE)) && \
	(cut != HALVES || !has(newcomers, p) || count(sponsors & ~before(p)) >= QUORUM + 1 || !rule(SPONSORS)))

/* The caller knows the baseline, but may have dropped lost replicas before its doubt began. */
#define callerKnows(p) (!has(newcomers, p) && \
	(cut == LOST && has(set, p) -> rule(OWED_MEMBERS) : rule(OWN_ABSENTEES)))

/* Where the caller's history lists every set, the retired count only in those that it owes. */
#define excused(p) (retiring && (cut == LOST -> !has(set, p) : !rule(RETIRED_UNHEARD)))

inline drawCut() {
	if
	:: cut = UNEVEN :: cut = HALVES :: cut = BRIDGED :: cut = LOST
	fi;
	for (i : 0 .. PEERS - 1) {
		if
		:: true
		:: far = far | one(i)
		:: (cut == UNEVEN || cut == HALVES) && count(newcomers) < QUORUM && count(set) < SET -> far = far | one(i); newcomers = newcomers | one(i)
		fi;
		set = (count(far) <= SET -> far : set)
	}
	for (i : 0 .. PEERS - 1) {
		caller = caller + (caller == i && has(far, i));
		sponsors = sponsors | (has(far & ~newcomers, i) && count(before(i) & ~newcomers) <= SPLIT_RANKS) << i
	}
	/* Only across a bridge does it matter where the fellow is. */
	select (fellow : 0 .. PEERS - 1);
	count(set) >= QUORUM && passedOver(caller) && fellow != caller && !has(far, fellow) &&
		(cut == BRIDGED || (before(fellow) & ~far) == one(caller));
	i = 0; unaware = both;
	printf("%e cut: far side %d with newcomers %d, set %d; caller %d, fellow %d\n", cut, far, newcomers, set, caller, fellow);
	if
	:: cut == BRIDGED && rule(CONTEST_BREAKS) && count(far & before(fellow)) >= QUORUM -> broken = one(fellow)
	:: cut == LOST -> unaware = 0; back = both; broken = both; confirmed = 1
	:: else
	fi
}

inline notice(p) {
	unaware = unaware & ~one(p);
	broken = broken | (cut == HALVES && rule(SPLIT_BREAKS) -> one(p) : 0);
	printf("peer %d is no longer whole\n", p)
}

/* If it has retired the far side, nobody is left to tell it of its eviction. */
inline comeBack(p) {
	back = back | one(p);
	broken = broken | (cut != HALVES && (retiring -> rule(RETIRING_BREAKS) : rule(EVICTION_BREAKS)) -> one(p) : 0);
	printf("peer %d is whole again\n", p)
}

/* lease.pml shows that a renewal brings all that the anchor's history accounts for. */
#define mayRenew(p, anchor) (has(broken, p) && stands(p) && \
	(stands(anchor) || !rule(ANCHOR_STANDS)) && (!has(broken, anchor) || !rule(UNBROKEN_ANCHOR)) && \
	(cut != HALVES || has(back, p) || !rule(SPLIT_STAYS_BROKEN)) && (cut != BRIDGED || p == caller))

inline renew(p, anchor) {
	broken = broken & ~one(p);
	/* The lister's open set is copied or owed, unless the caller takes it for one that its own lease has seen to. */
	copied = copied | ((has(copied, anchor) || lister && anchor == fellow && rule(NO_BROKEN_EXCUSE)) << p);
	printf("peer %d renews with peer %d as its anchor\n", p, anchor)
}

/* Those who do not answer are taken to have left the caller's table, where they would be unheard for sure. */
inline callRoll() {
	for (i : 0 .. PEERS - 1) {
		if
		:: constants < ROLL ->
			walked = walked | one(i);
			constants = constants + (has(present, i) && (has(enrolled, i) || !rule(ONLY_CONSTANTS)))
		:: else
		fi
	}
	present = present & walked;
	for (i : 0 .. PEERS - 1) {
		namers = (cut != LOST && has(far, i) && rule(OTHERS_ABSENTEES) -> present & far & ~before(i) : 0);
		unheard = unheard + (!has(present, i) && !excused(i) &&
			(has(walked, i) || cut == LOST && has(set, i)) && (callerKnows(i) || count(namers) >= 2))
	}
	unheard = unheard + ((present & restarted) != 0 && rule(DISTRUST_RESTART));
	if
	:: constants == ROLL && unheard < QUORUM + !rule(UNDER_A_QUORUM) ->
		broken = broken & ~one(caller);
		copied = copied | ((present & holders) != 0 -> one(caller) : 0);
		sealed = sealed | (rule(NO_RIVAL_SET) -> present & set : 0);
		printf("the roll call ends with %d present\n", present)
	:: else
	fi;
	i = 0; present = 0; walked = 0; constants = 0; unheard = 0; namers = 0
}

#define NEAR(p, other) \
	:: d_step { has(unaware, p) && (cut != BRIDGED || passedOver(p)) -> notice(p) } \
	:: d_step { !has(unaware | back, p) && (cut == BRIDGED || unaware == 0) -> comeBack(p) } \
	:: d_step { mayRenew(p, other) -> renew(p, other) }

#define FAR(p) \
	:: d_step { mayAcknowledge(p) -> \
		acks = acks | one(p); holders = holders | one(p); printf("peer %d acknowledges\n", p) } \
	:: d_step { saved && has(holders, p) && restarted == 0 -> \
		restarted = one(p); holders = holders & ~one(p); printf("peer %d restarts from an old disk\n", p) }

active proctype range() {
	atomic { drawCut() }
end:	do
	:: d_step { saved && unflagged && !has(copied, caller) -> assert(false) }
	:: d_step { !confirmed && mayConfirm -> confirmed = 1; printf("the far side may save writes\n") }
	:: d_step { saved && cut != HALVES -> retiring = 1; printf("the silent are retired from now on\n") }
	:: d_step { saved && cut == UNEVEN && !has(unaware | back, fellow) -> lister = 1; back = back | one(fellow); printf("the fellow lists the far set\n") }
	NEAR(caller, fellow) NEAR(fellow, caller)
	FAR(0) FAR(1) FAR(2) FAR(3) FAR(4) FAR(5) FAR(6)
	:: d_step { saved && holders != 0 && (unflagged || !rule(KEEP_UNTIL_WHOLE)) -> holders = 0; printf("the far side drops the post\n") }
	:: atomic {
		has(back & broken, caller) ->
		for (i : 0 .. PEERS - 1) {
			if
			:: present = present | one(i)
			:: i != caller
			fi
		}
		d_step { callRoll() }
	}
	od
}
