/*
 * A loss from its beginning to its end. A saved post is with one member that is away. Three holders, of which two are a
 * quorum, re-form, nap and are replaced, hand the post's range over, and stop waiting. The member returns, as a holder
 * or not, and stops. docs/verify/model.md explains the rules and the bounds.
 *
 * Properties: a holder that is whole has the post. And a quorum has it once the returner has stopped without an error.
 *
 * -DWITHOUT=RULE takes one rule out, and a property must then fail.
 */

#define INHERIT_THE_DATE  1
#define KEEP_OWN_DATE     2
#define STAND_INS_AGREE   3
#define BRING_A_DOUBT     4
#define PASS_BY_IF_WHOLE  5
#define LOSS_IS_NO_COPY   6
#define DUTY_OF_THE_STORE 7
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#define HOLDERS 3
#define QUORUM  2
#define NAPS    4

/* A holder's states. A newcomer is BLANK until it re-forms, or takes a fellow's past. */
#define BLANK 0
#define DOUBT 1
#define LOST  2
#define WHOLE 3

/* Whom a mark misses: the member with the post, the holders that were in doubt before, or unrelated nappers. */
#define RETURNER  0
#define DEBTORS   1
#define STRANGERS 2

#define AWAY    0
#define HOLDER  1
#define OUTSIDE 2
#define STOPPED 3

typedef Holder {
	unsigned state : 2;
	unsigned misses : 2;
	bit rooted;
	bit owes; /* the lost set */
	bit late; /* its roll calls begin after the loss, and so name nobody of that set */
	bit holds
}

Holder peer[HOLDERS];
bit begun, handed_over;
byte returner, naps, fellow;

hidden byte i, counted, copies;

#define me      peer[_pid]
#define other   peer[fellow]
#define is_back (returner == HOLDER || returner == OUTSIDE)

inline check() {
	assert(me.state != WHOLE || me.holds);
	fellow = 0
}

/* A holder that takes itself for whole passes by what it has handed over. */
inline copy(has) {
	me.holds = me.holds | (has && !(handed_over && me.state == LOST && !rule(PASS_BY_IF_WHOLE)))
}

/* It passes over another set, in a group with one fellow or by itself. */
inline reform() {
	if
	:: other.state == DOUBT && other.rooted && !me.rooted ->
		me.rooted = 1;
		me.late = (me.state == BLANK && !rule(INHERIT_THE_DATE) -> 1 : other.late)
	:: else ->
		if
		:: me.state == BLANK || !me.rooted && !rule(KEEP_OWN_DATE) -> me.late = 1
		:: else
		fi
	fi;
	if
	:: other.state == DOUBT && !me.rooted && rule(STAND_INS_AGREE) -> me.late = me.late & other.late
	:: else
	fi;
	me.owes = me.owes | (other.state == DOUBT && other.owes);
	me.state = DOUBT;
	copy(other.holds);
	printf("holder %d re-forms beside %d\n", _pid, fellow)
}

/* A debt that nobody bears out passes for hearsay. Only a holder with no past keeps a mark all the same. */
inline give_up() {
	me.state = (me.late && me.rooted -> WHOLE : LOST);
	me.misses = (!me.late -> RETURNER : (me.owes -> STRANGERS : DEBTORS));
	me.rooted = 1; me.owes = 0; me.late = 0;
	printf("holder %d stops waiting\n", _pid)
}

active [HOLDERS] proctype holder() {
	begun;
end:	do
	:: atomic {
		me.state <= DOUBT ->
		select(fellow : 0 .. HOLDERS - 1);
		d_step { reform(); check() }
	}
	:: d_step { me.state == DOUBT -> give_up(); check() }
	:: atomic {
		me.state != WHOLE ->
		select(fellow : 0 .. HOLDERS - 1);
		d_step {
			/* loss.pml has how marks spread among liars. Of two marks, the sum misses the earlier's members. */
			if
			:: other.state > me.state && (other.state == WHOLE || me.state == BLANK) ->
				copy(other.holds);
				me.state = other.state; me.misses = other.misses; me.rooted = 1; me.owes = 0; me.late = 0;
				printf("holder %d takes the mark of %d\n", _pid, fellow)
			:: else -> copy(other.holds)
			fi;
			check()
		}
	}
	:: d_step { me.state != WHOLE && is_back -> copy(1); printf("holder %d copies the returner\n", _pid) }
	:: d_step {
		is_back && (me.state == DOUBT && me.rooted || me.state == LOST && me.misses == RETURNER) ->
		copy(1); me.state = WHOLE;
		printf("holder %d finds the returner\n", _pid);
		check()
	}
	:: d_step {
		me.state == LOST && me.misses != RETURNER ->
		me.state = (me.misses == DEBTORS && rule(BRING_A_DOUBT) -> LOST : WHOLE); me.misses = RETURNER;
		printf("holder %d finds the nappers\n", _pid);
		check()
	}
	:: d_step {
		naps < NAPS && returner != STOPPED ->
		naps++; me.state = BLANK; me.misses = 0; me.rooted = 0; me.owes = 0; me.late = 0; me.holds = 0;
		printf("a newcomer stands in for holder %d\n", _pid)
	}
	od
}

init {
	atomic {
		/* The holders have a past unless all those before them were lost. */
		if :: peer[0].rooted = 1 :: true fi;
		d_step {
			for (i : 0 .. HOLDERS - 1) { peer[i].state = DOUBT; peer[i].rooted = peer[0].rooted; peer[i].owes = 1 }
			begun = 1
		}
	}
end:	do
	:: d_step { !handed_over -> handed_over = 1 }
	:: d_step { returner == AWAY -> returner = HOLDER }
	:: d_step { returner <= HOLDER -> returner = OUTSIDE }
	:: d_step {
		is_back ->
		counted = 0; copies = 0;
		for (i : 0 .. HOLDERS - 1) {
			counted = counted + (peer[i].state == WHOLE || peer[i].state != BLANK && peer[i].holds ||
				peer[i].state == LOST && !rule(LOSS_IS_NO_COPY));
			copies = copies + peer[i].holds
		}
		if
		:: counted >= QUORUM || returner == OUTSIDE && !rule(DUTY_OF_THE_STORE) ->
			returner = STOPPED;
			printf("the returner stops\n");
			assert(copies >= QUORUM)
		:: else
		fi
	}
	od
}
