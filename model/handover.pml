/*
 * A parent shard hands one time range to a child shard. Each has three replicas
 * and a quorum of two, and one post lies in the range. lease.pml covers changes
 * of replicas, so here they stay the same.
 *
 * Properties: a search that begins after the post is saved finds it, and a range
 * that a quorum of the parent has emptied stays empty, unless a writer insists.
 *
 * -DWITHOUT=RULE takes one rule out, and a property must then fail.
 */

#define REDIRECT          1
#define FACT_BEFORE_CHILD 2
#define DROP_WHEN_SAVED   3
#define DROP_WAITS        4
#define READ_PARENT       5
#define READ_CHILD        6
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#define one(i)          (1 << (i))
#define has(mask, i)    (((mask) >> (i)) & 1)
#define majority(group) has(232, group) /* 232: bits 3, 5, 6 and 7 */

/* Each of these is a mask of replicas. */
byte fact;       /* of the parent, holding the hand-over */
byte emptied;    /* of the parent, holding the hand-over and once seen with nothing in the range */
byte parentHolds, parentAcks;
byte childHolds; /* each has acknowledged, to the author or to a parent replica */

bit searching;
bit searchIsOld; /* it began before the child saved the post */

#define saved (majority(parentAcks) || majority(childHolds))

/* A search ends within a lease time, so waiting that long outlasts any old one. */
#define leaseTimePassed (!(searching && searchIsOld))

active [3] proctype parent() {
end:	do
	:: d_step { !has(fact, _pid) -> fact = fact | one(_pid); printf("parent %d holds the fact\n", _pid) }
	:: d_step {
		!has(parentAcks, _pid) && (!has(fact, _pid) || !rule(REDIRECT)) ->
		parentHolds = parentHolds | one(_pid);
		parentAcks = parentAcks | one(_pid);
		printf("parent %d acknowledges\n", _pid);
		assert(!(majority(parentAcks) && majority(emptied)) || majority(childHolds))
	}
#ifdef INSISTS /* a writer that finds the replicas divided has them store the post all the same */
	:: d_step { !has(parentAcks, _pid) -> parentHolds = parentHolds | one(_pid); parentAcks = parentAcks | one(_pid) }
#endif
	:: d_step { parentHolds != 0 -> parentHolds = parentHolds | one(_pid) } /* repair */
#ifndef INSISTS
	:: d_step { has(fact & ~parentHolds, _pid) -> emptied = emptied | one(_pid) }
#endif
	:: d_step {
		has(fact & parentHolds, _pid) &&
		(majority(childHolds) || !rule(DROP_WHEN_SAVED)) &&
		(leaseTimePassed || !rule(DROP_WAITS)) ->
		parentHolds = parentHolds & ~one(_pid);
		printf("parent %d drops the posting\n", _pid)
	}
	od
}

/* The write may come from a redirected author or from a parent that moves the posting. */
active [3] proctype child() {
	d_step {
		fact != 0 && (majority(fact) || !rule(FACT_BEFORE_CHILD)) ->
		childHolds = childHolds | one(_pid % 3);
		printf("child %d acknowledges\n", _pid % 3)
	}
}

#define READ(i) \
	:: d_step { !has(fromParent, i) -> \
		fromParent = fromParent | one(i); \
		found = found || has(parentHolds, i); \
		knowsChild = knowsChild || has(fact, i); \
		printf("reader hears parent %d\n", i) } \
	:: d_step { knowsChild && !has(fromChild, i) -> \
		fromChild = fromChild | one(i); \
		found = found || has(childHolds, i); \
		printf("reader hears child %d\n", i) }

active proctype reader() {
	byte fromParent, fromChild;
	bit due, found, knowsChild;

	atomic {
		if
		:: fact != 0 -> knowsChild = 1 /* from a lookup or an earlier search */
		:: true
		fi;
		due = saved; searching = 1; searchIsOld = !majority(childHolds);
		printf("reader begins\n")
	}
	do
	READ(0) READ(1) READ(2)
	:: (majority(fromParent) || (knowsChild && !rule(READ_PARENT))) &&
	   (majority(fromChild) || !knowsChild || !rule(READ_CHILD)) -> break
	od;
	assert(found || !due);
	searching = 0
}
