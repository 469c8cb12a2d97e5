/*
 * When a partner's answer to a poll counts as copied in one stretch. The other models copy a
 * partner in the step that polls it. Here polls go on while entries are fetched and spans compared.
 *
 * Property: if an answer counts, and the partner held the post at that poll, the peer holds it.
 *
 * Polls are numbered from 1, and dates are those numbers. -DWITHOUT=RULE takes one rule out.
 */

#define ARREARS_HOLD_BACK  1
#define FIRST_DATE_STAYS   2
#define UNSEEN_IS_UNDATED  3
#define BOOKMARK_OWES      4
#define BOOKMARK_COMPARED  5
#define BOOKMARK_IN_TABLE  6
#define REREAD_IS_UNDATED  7
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#define POLLS 5
#define NEVER (POLLS + 1)
#define min(a, b) ((a) < (b) -> (a) : (b))

/* How the partner has logged the post. */
#define TAG  1
#define SPAN 2
byte logged;

bit holds, inTable = 1;
bit covered, passed;          /* the cursor follows the stretch, and is past the post */
byte polls, due;              /* due has a bit for each kept answer at which the partner held the post */
byte arrear = NEVER, lacking = NEVER, comparing = NEVER;
bit seen;                     /* the partner held the post when that comparison began */
bit marked, markPassed, markOwes;

inline lack(date) { lacking = (rule(FIRST_DATE_STAYS) -> min(lacking, date) : date) }

inline uncover() {
	if
	:: covered && (lacking == NEVER && comparing == NEVER || !rule(BOOKMARK_COMPARED)) ->
		marked = 1; markPassed = passed; markOwes = arrear != NEVER && rule(BOOKMARK_OWES)
	:: else
	fi;
	covered = 0; lacking = NEVER
}

inline answer() {
	passed = logged != 0;
	due = due | (passed << polls)
}

#define counted (covered -> (1 << min(min(lacking, comparing), (rule(ARREARS_HOLD_BACK) -> arrear : NEVER))) - 1 : 0)

active proctype peer() {
end:	do
	:: logged == 0 -> if :: logged = TAG :: logged = SPAN fi

	:: d_step { polls < POLLS && inTable ->
		polls++;
		if
		:: !covered -> covered = 1; lack((rule(UNSEEN_IS_UNDATED) -> 0 : polls))
		:: covered && !passed && logged == TAG -> arrear = min(arrear, polls)
		:: covered && !passed && logged == SPAN -> lack(polls)
		:: else
		fi;
		answer() }
	/* A poll that names some other span in the stretch, and one that is only for the partner's vote. */
	:: d_step { polls < POLLS && covered && (passed || logged == 0) -> polls++; lack(polls); answer() }
	:: d_step { polls < POLLS -> polls++; uncover(); answer() }
	/* The partnership ends. */
	:: d_step { uncover(); arrear = NEVER; comparing = NEVER; seen = 0; due = 0 }

	:: d_step { arrear != NEVER -> holds = inTable; arrear = NEVER }
	:: d_step { lacking != NEVER && comparing == NEVER -> comparing = lacking; lacking = NEVER; seen = logged != 0 }
	:: d_step { comparing != NEVER -> holds = holds | (seen && inTable); comparing = NEVER; seen = 0 }
	:: d_step { comparing != NEVER -> lacking = (covered -> min(lacking, comparing) : NEVER); comparing = NEVER; seen = 0 }

	/* The log is read from the bookmark, in place of a comparison. */
	:: d_step { lacking != NEVER && marked ->
		arrear = (markOwes || !markPassed && logged == TAG -> min(arrear, (rule(REREAD_IS_UNDATED) -> 0 : polls)) : arrear);
		lacking = (!markPassed && logged == SPAN -> lacking : NEVER);
		marked = 0; markPassed = 0; markOwes = 0 }

	:: d_step { inTable && !covered -> inTable = 0; holds = 0; marked = marked && !rule(BOOKMARK_IN_TABLE) }
	:: !inTable -> inTable = 1

	:: d_step { assert(holds || (due & counted) == 0) }
	od
}
