/*
 * A roll call among five peers, three of which have saved a post, when disks may have gone back.
 *
 * A copy knows that it is one. A snapshot does not, but a fellow may notice it. Any number of disks
 * may be copies. One may be a snapshot, or any number if the call hears of one that is noticed.
 * An original lacks what its copy stored, and fellows notice that and know why. Any number may be
 * originals, and a snapshot from before a copy ran passes for one.
 *
 * Property: a call that ends has heard a peer that still holds the post.
 * Groups are bit masks. -DWITHOUT=RULE takes one rule out, and the property must then fail.
 */

#define COUNT_COPIES            1
#define ONE_MORE                2
#define SNAPSHOTS_COME_TOGETHER 3
#define COUNT_ORIGINALS         4
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define rule(r) (WITHOUT != r)

#define one(i)       (1 << (i))
#define has(mask, i) (((mask) >> (i)) & 1)
#define count(mask)  (has(mask, 0) + has(mask, 1) + has(mask, 2) + has(mask, 3) + has(mask, 4))
#define least(a, b)  ((a) < (b) -> (a) : (b))

byte holders = 7, present, restarted, copies, originals, snapshots, noticed, i, distrusted;

active proctype call() {
	for (i : 0 .. 4) {
		if
		:: present = present | one(i)
		:: true
		fi;
		if
		:: true
		:: restarted = restarted | one(i)
		:: restarted = restarted | one(i); copies = copies | one(i)
		:: restarted = restarted | one(i); originals = originals | one(i)
		:: restarted = restarted | one(i); originals = originals | one(i); snapshots = snapshots | one(i)
		:: restarted = restarted | one(i); snapshots = snapshots | one(i)
		:: restarted = restarted | one(i); snapshots = snapshots | one(i); noticed = noticed | one(i)
		fi
	}
	holders = holders & ~copies & ~originals & ~snapshots;
	if
	:: (noticed & present) != 0 && rule(SNAPSHOTS_COME_TOGETHER) -> distrusted = count(restarted & present)
	:: else -> distrusted = least(count(restarted & present),
		rule(COUNT_COPIES) * count(copies & present) + rule(COUNT_ORIGINALS) * count(originals & present) + rule(ONE_MORE))
	fi;
	printf("present %d, restarted %d, copies %d, originals %d, snapshots %d, noticed %d\n", present, restarted, copies, originals, snapshots, noticed);
	assert(count(snapshots) > 1 && (noticed & present) == 0 || 5 - count(present) + distrusted >= 3 || (holders & present) != 0)
}
