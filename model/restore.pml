/*
 * A roll call among five peers, three of which have saved a post, when disks may have gone back.
 *
 * A copy knows that it is one. A snapshot does not, but a fellow may notice it. Any number of disks
 * may be copies. One may be a snapshot, or any number if the call hears of one that is noticed.
 * An original lacks what its copy stored, and fellows notice that and know why. Any number may be
 * originals, and a snapshot from before a copy ran passes for one.
 *
 * A restarted peer may be blank, with no history of the range. Or it is pushed out, and is blank soon.
 *
 * Property: a call that ends has heard a peer that still holds the post. With only copies that is
 * always so. Beside snapshots or originals it takes that no old disk is blank, nor about to be with
 * nobody left to hear.
 * Groups are bit masks. -DWITHOUT=RULE takes one rule out, and the property must then fail.
 */

#define COUNT_COPIES            1
#define ONE_MORE                2
#define SNAPSHOTS_COME_TOGETHER 3
#define COUNT_ORIGINALS         4
#define COUNT_BLANK_COPIES      5
#define AWAIT_THE_UNHEARD       6
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#define ALL          31
#define one(i)       (1 << (i))
#define has(mask, i) (((mask) >> (i)) & 1)
#define count(mask)  (has(mask, 0) + has(mask, 1) + has(mask, 2) + has(mask, 3) + has(mask, 4))
#define least(a, b)  ((a) < (b) -> (a) : (b))

byte holders = 7, present, restarted, copies, originals, snapshots, noticed, blank, pushed, i, counted, unseen, distrusted;

/* What an unheard peer's disk has makes no difference to the call. */
inline answer() {
	present = present | one(i);
	if
	:: true
	:: restarted = restarted | one(i)
	:: restarted = restarted | one(i); copies = copies | one(i)
	:: restarted = restarted | one(i); originals = originals | one(i)
	:: restarted = restarted | one(i); originals = originals | one(i); snapshots = snapshots | one(i)
	:: restarted = restarted | one(i); snapshots = snapshots | one(i)
	:: restarted = restarted | one(i); snapshots = snapshots | one(i); noticed = noticed | one(i)
	fi;
	if
	:: true
	:: has(restarted, i) -> blank = blank | one(i)
	:: has(restarted, i) -> pushed = pushed | one(i)
	fi
}

/* It is one step, so that the millions of cases need not be stored. */
active proctype call() {
	atomic {
		for (i : 0 .. 4) {
			if
			:: answer()
			:: true
			fi
		}
		holders = holders & ~copies & ~originals & ~snapshots;
		counted = restarted & ~blank & ~(present == ALL || !rule(AWAIT_THE_UNHEARD) -> pushed : 0);
		if
		:: (noticed & counted) != 0 && rule(SNAPSHOTS_COME_TOGETHER) -> distrusted = count(counted)
		:: else -> distrusted = least(count(counted),
			rule(COUNT_COPIES) * count(copies & counted) + rule(COUNT_ORIGINALS) * count(originals & counted) + rule(ONE_MORE))
		fi;
		if
		:: count(copies) > distrusted && rule(COUNT_BLANK_COPIES) -> distrusted = count(copies)
		:: else
		fi;
		unseen = (copies | originals | snapshots) & (blank | (present == ALL -> pushed : 0));
		printf("present %d, restarted %d, copies %d, originals %d, snapshots %d, noticed %d, blank %d, pushed %d\n",
			present, restarted, copies, originals, snapshots, noticed, blank, pushed);
		assert(count(snapshots) > 1 && noticed == 0 || unseen != 0 && (snapshots | originals) != 0 ||
			5 - count(present) + distrusted >= 3 || (holders & present) != 0)
	}
}
