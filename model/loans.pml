/*
 * A loan across a cut that is not clean. Borrowers reach some members of a baseline, the lenders, who reach everybody.
 * The other members reach all but the borrowers. Some borrowers have seats. Every split of small numbers is tried.
 *
 * Properties: the rest do not oust borrowers that have a level.
 * And the borrowers oust nobody whom their lenders have in their tables.
 *
 * -DWITHOUT=RULE takes one rule out, and a property must then fail.
 */

#define REACH_THE_BASELINE 1
#define LENDERS_OUST       2
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#define CUT_OFF 0
#define SPLIT   1
#define WHOLE   2
#define judge(votes, total) (2 * (votes) <= (total) -> CUT_OFF : \
	(100 * (votes) >= 62 * (total) || (total) - (votes) <= 2 -> WHOLE : SPLIT))

/* The baseline is the first four. The missing are in no table. */
byte lenders, rest, seated, missing, entering;
byte total, present, loan, restLevel;
bool ousted, ousts;

active proctype cut() {
	select (lenders : 1 .. 12); select (rest : 1 .. 12); select (seated : 0 .. 12);
	select (missing : 0 .. 8); select (entering : 0 .. 12);
	d_step {
		present = lenders + rest + seated; total = present + missing;
		loan = (rule(REACH_THE_BASELINE) && rest >= lenders && 2 * (rest + lenders) > total -> CUT_OFF : judge(present, total));
		restLevel = judge(lenders + rest, total);
		ousted = restLevel != CUT_OFF &&
			(judge(rest, total) == WHOLE || 4 * rest >= 3 * (lenders + rest) && judge(total - rest, total) != WHOLE);
		ousts = loan != CUT_OFF && 4 * (seated + entering) >= 3 * (lenders + seated + entering) && !rule(LENDERS_OUST);
		assert(seated + entering == 0 || !(ousted && loan != CUT_OFF) && !ousts)
	}
}
