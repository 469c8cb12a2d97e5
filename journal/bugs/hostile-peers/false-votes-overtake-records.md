# False votes that overtook new records stopped a range for good

**What happened.** On 100,000 peers (seed 9003) one range saved nothing from the traffic's start to the run's end, with all of its members awake. Posts that needed it failed the audit.

**How we found it.** The explanation showed three replicas that could read and not write, two of them flagged, and a misleading peer four places on. The plan of that seed gave none of them a stall or a nap at that time.
Their `replicas_lost` ended with their leases, so the flag was a break and no debt: they had been told of their own eviction. That began 30 s after their start, which is when a peer first believes a pushed eviction.

**Cause,** inferred for that run and reproduced by `TestFalseVotesThatOvertakeNewRecordsStopNoRange`. A misleader sends three accomplices' votes against its eight neighbours every 5 s, and each answers with a new record.
A peer probed a member before it believed votes only if it held the very record that they were against. Votes against a newer one evicted at once.
When the next false votes overtook the new records, a peer lost up to eight neighbours for a moment, and named sets of members beyond them. Those never hear of the range, so nobody could close the sets, and the range re-formed for a day.

**Fix.** A neighbour's newer record is taken even from its eviction, so it is probed like any other. The test's post is saved in 0.6 s, and was not in 2 minutes.
The next run of 100,000 peers, with other changes and seed 9004, had 19 stops of over 10 s in place of 58, and the longest lasted 31 s.

| Also tried | Outcome |
|---|---|
| A peer only proposes a set most of whose voters are new to it | Without the fix the test's range still stopped. With one liar asleep in place of three it took 20.5 s in four runs of four, against two of four. Dropped. |

**Wrong guesses.** Two members lost during the prepared start, an invented set that passed for one in ring order, an overloaded lane, and two places with the same first 30 bits.
