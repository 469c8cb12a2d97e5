/*
 * How a hand-over is sealed, and spreads among the five replicas of its shard.
 * A replica that shows it to a fellow "offers" it. handover.pml takes it from there.
 *
 * Either replicas 3 and 4 are hostile: they sign anything, and show it to whom they like.
 * One honest replica may then be pushed out by a newcomer, and stays as a standby.
 * Or up to two replicas crash, and have their places taken by newcomers.
 * One that comes after the post is saved cannot tell whether the seal's signers were replicas.
 *
 * Properties: once a post is saved in the child and is due, a reader who hears any
 * three sure replicas reads the child, and no honest one is left without it; and no
 * honest replica ever holds a hand-over that no honest replica's own records have called for.
 *
 * -DWITHOUT=RULE takes one rule out, and a property must then fail.
 */

#define QUORUM_REDIRECTS  1
#define OFFER_HOLDS_LEASE 2
#define OWN_EVIDENCE      3
#define THREE_SIGN        4
#define COPY_SEALED       5
#define HOLDERS_SIGN      6
#define STRANGER_BELIEVES 7
#define WITNESS_DENIES    8
#define READ_ON_ONE_WORD  9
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

/* Each of these is a mask of honest replicas. */
byte fact;      /* those that hold the hand-over */
byte current;   /* those whose lease began after the post was saved */
byte down;
byte newcomers; /* those that came after the post was saved */
byte strangers; /* those that have yet to get their first lease */

bit called;     /* the shard's records call for the hand-over */
bit drained;    /* they are now in the child alone */
bit endorsed;   /* an honest replica has signed it */
bit saved;
bit standby;    /* one that was pushed out holds the hand-over */
byte changes;

#define enough    (rule(THREE_SIGN) -> 3 : 2)
#define signs     ((called && !drained) || !rule(OWN_EVIDENCE))
#define sealed    (endorsed || count(HOSTILE) >= enough)
#define witnesses (HONEST & ~down & ~strangers & ~fact)

/*
 * A poll's reply brings its sender's offer. The replica copies it by its seal, or asks the holders for a new one.
 * Failing that, it renews without those that made the offer if it can.
 */
inline renew(heard, offers) {
	/* A newcomer needs three of the old set, unless liars tell it that there was none. */
	needed = count(heard & ~offers) < 2 + (has(strangers, _pid) && !HOSTILE) && rule(OFFER_HOLDS_LEASE);
	if
	:: offers != 0 && (
	   (sealed && !has(newcomers, _pid) && rule(COPY_SEALED)) ||
	   (count(offers) + (standby && rule(HOLDERS_SIGN)) >= enough) ||
	   (needed && has(strangers, _pid) && rule(STRANGER_BELIEVES) && (witnesses == 0 || !rule(WITNESS_DENIES)))) ->
		fact = fact | one(_pid); printf("replica %d copies it from %d\n", _pid, offers)
	:: else
	fi;
	if
	:: needed && has(strangers & ~fact, _pid) && rule(STRANGER_BELIEVES) /* it waits */
	:: else -> strangers = strangers & ~one(_pid); current = current | (saved -> one(_pid) : 0)
	fi
}

inline vacate() {
	changes++; fact = fact & ~one(_pid); current = current & ~one(_pid);
	newcomers = newcomers | (saved -> one(_pid) : 0); strangers = strangers | one(_pid)
}

active [5] proctype replica() {
	byte heard, lying;
	bit needed;

	has(HONEST, _pid);
end:	do
	:: d_step {
		signs && !has(fact | down | strangers, _pid) ->
		endorsed = 1; fact = fact | one(_pid); printf("replica %d gathers a seal\n", _pid)
	}
	:: atomic {
		!has(down, _pid) ->
		select(heard : 0 .. ALL); select(lying : 0 .. HOSTILE / 8);
		heard = heard & ~down & ~strangers & ~one(_pid);
		/* With two hostile replicas a post, too, spreads only because the honest ones hear each other. */
		if
		:: count(heard) >= 2 + has(strangers, _pid) && (!HOSTILE || !called || (HONEST & ~heard) == one(_pid)) ->
			renew(heard, (heard & (fact | lying * 8)))
		:: else
		fi;
		heard = 0; lying = 0; needed = 0; newcomers = newcomers & ~fact;
		assert((called || fact == 0) && (current & ~fact) == 0)
	}
	:: d_step {
		!HOSTILE && changes < 2 && !has(down, _pid) ->
		down = down | one(_pid); vacate(); printf("replica %d crashes\n", _pid)
	}
	:: d_step { has(down, _pid) -> down = down & ~one(_pid); printf("a newcomer takes place %d\n", _pid) }
	:: d_step {
		HOSTILE && changes == 0 && (!called || current == HONEST) ->
		standby = has(fact, _pid); vacate(); printf("a newcomer pushes replica %d out\n", _pid)
	}
	od
}

active proctype client() {
	byte heard;

	if
	:: changes == 0 -> called = 1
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
	/* Hostile replicas deny it to the reader. */
	atomic {
		select(heard : 0 .. ALL);
		if
		:: count(heard) == 3 && (heard & ~(current | HOSTILE)) == 0 ->
			printf("a reader hears %d\n", heard);
			assert(count(heard & fact) >= (rule(READ_ON_ONE_WORD) -> 1 : 3))
		:: else
		fi;
		heard = 0
	}
}
