package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// fencedWithin is the time that it takes to evict and drop a member, and for a writer to try again.
const fencedWithin = 90 * time.Second

func TestARangeOfALargeNetworkSavesAgainAfterLosingMostVoters(t *testing.T) {
	inLargeNetwork(t, func(w *world, voters []*device) {
		w.start()
		w.publish(1)
		for _, d := range voters[:ring.Voters/2+1] {
			d.host.Unplug()
		}
		w.saveWithin(fencedWithin)
	})
}

// The five keep their voters' majority, and so would go on if they had a standing.
func TestFencedVotersHideNoPostThatIsSavedWithoutThem(t *testing.T) {
	inShrunkenNetwork(t, 24, func(w *world, near []*device) {
		w.start()
		earlier := w.publish(1)[0]
		time.Sleep(2 * due)
		five := near[:5]
		heal := w.net.Cut(addresses(five...), append(addresses(near[5:]...), addresses(w.writer, w.reader)...))
		later := w.saveWithin(fencedWithin)
		time.Sleep(due)
		w.expectFoundOrFlagged(five[0], later, due)
		w.expectFlagged(later, earlier)

		heal()
		w.expectFoundOrFlagged(five[0], later, 3*due)
		w.expect([]string{later, earlier})
	})
}

// Those who fenced the five nap in turn, and are no witnesses when they return.
func TestAFenceOutlastsItsWitnesses(t *testing.T) {
	inShrunkenNetwork(t, 24, func(w *world, near []*device) {
		w.start()
		w.publish(1)
		time.Sleep(2 * due)
		for _, d := range near[:5] {
			d.host.Unplug()
		}
		w.saveWithin(fencedWithin)
		for first := 5; first < 15; first += 2 {
			setState(near[first:first+2], simnet.Asleep)
			time.Sleep(time.Minute)
			setState(near[first:first+2], simnet.Awake)
			time.Sleep(2 * due)
		}
		w.saveWithin(due)
	})
}

// sleepThroughALoss kills five replicas, and has three of the next five sleep until those have been dropped.
func (w *world) sleepThroughALoss(near []*device, meanwhile ...func()) {
	w.start()
	w.publish(1)
	time.Sleep(2 * due)
	for _, d := range near[:5] {
		d.host.Unplug()
	}
	sleepers := near[6:9]
	setState(sleepers, simnet.Asleep)
	time.Sleep(fencedWithin)
	for _, f := range meanwhile {
		f()
	}
	setState(sleepers, simnet.Awake)
	time.Sleep(6 * due)
}

func TestReplicasThatSleptThroughALossTakeItsFencesFromTheirFlanks(t *testing.T) {
	inShrunkenNetwork(t, 36, func(w *world, near []*device) {
		w.sleepThroughALoss(near)
		w.saveWithin(3 * due)
	})
}

// Seven of the members after the first sleeper give their word, and only four before it. One of them is a replica.
func TestOneFlankGivesNoFence(t *testing.T) {
	inShrunkenNetwork(t, 48, func(w *world, near []*device) {
		w.corrupt(near[len(near)-standing.Flank:len(near)-standing.FlankFencers+2], keepFencesSecret())
		w.corrupt(near[9:12], keepFencesSecret())
		w.sleepThroughALoss(near)
		if reads, _, writes := near[6].Duty(wordShard().Position()); !reads || writes {
			w.Errorf("the first sleeper reads: %t, and writes: %t", reads, writes)
		}
	})
}

// loseNeighbours kills the first members of the word's range.
func (w *world) loseNeighbours(lost []*device) {
	w.start()
	w.publish(1)
	time.Sleep(2 * due)
	for _, d := range lost {
		d.host.Unplug()
	}
}

// The voters that kept no copy know which set has to be fenced. If only one is left, then in nearly half of all runs
// it alone lists the member that was evicted first.
func TestARangeThatLosesAllItsHoldersSavesUnderTheFlag(t *testing.T) {
	for _, lost := range []int{7, 8, 8, 8, 8, 8} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			inShrunkenNetwork(t, 28, func(w *world, near []*device) {
				w.loseNeighbours(near[:lost])
				later := w.saveWithin(fencedWithin)
				time.Sleep(due)
				if found, partial := w.search(w.reader, word); !partial || !slices.Contains(found, later) {
					w.Errorf("found %d posts (partial: %t)", len(found), partial)
				}
			})
		})
	}
}

func TestAllHoldersBeyondACutHideNoPostThatIsSavedWithoutThem(t *testing.T) {
	inShrunkenNetwork(t, 28, func(w *world, near []*device) {
		w.start()
		earlier := w.publish(1)[0]
		time.Sleep(2 * due)
		heal := w.net.Cut(addresses(near[:7]...), append(addresses(near[7:]...), addresses(w.writer, w.reader)...))
		later := w.saveWithin(fencedWithin)
		time.Sleep(due)
		w.expectFoundOrFlagged(near[0], later, due)
		w.expectFoundOrFlagged(w.reader, earlier, due)

		heal()
		w.expectFoundOrFlagged(near[0], later, 3*due)
		w.expect([]string{later, earlier})
	})
}

// Their successors cannot tell the range from one that lies beyond a cut along the ring.
func TestKnownBugARangeThatLosesAllItsVotersSavesNothingInALargeNetwork(t *testing.T) {
	inShrunkenNetwork(t, 32, func(w *world, near []*device) {
		w.loseNeighbours(near[:ring.Voters])
		knownbug.Always(w.T, func() error {
			_, err := w.trySaveWithin(fencedWithin)
			return err
		})
	})
}

// A gate grants nothing in the period of a loss. Its replicas that nap later have copied what it has granted since.
func TestNapsDoNotShutAGateThatHasLostReplicas(t *testing.T) {
	simulate(t, 24, func(w *world) {
		w.rules.Period = time.Minute
		gate := w.from(shard.Author(w.writer.author(), shard.Claims).Position())
		w.start()
		for _, d := range gate[:ring.Quorum] {
			d.host.Unplug()
		}
		time.Sleep(3 * due)
		setState(gate[3:5], simnet.Asleep)
		time.Sleep(3 * due)
		time.Sleep(time.Until(time.Now().Truncate(w.rules.Period).Add(w.rules.Period)))
		setState(gate[3:5], simnet.Awake)
		time.Sleep(due)
		w.restart(gate[5])
		time.Sleep(due)
		w.saveWithin(due)
	})
}

// The sleepers hear nothing of the retirement, and so are like newcomers to the range.
func TestFlanksGiveTheFencesOfTheRetired(t *testing.T) {
	inShrunkenNetwork(t, 36, func(w *world, near []*device) {
		w.corrupt(near[len(near)-4:], keepFencesSecret()) // their own ranges have lost the five too, and keep the fences
		w.sleepThroughALoss(near, func() {
			var keys []string
			for _, d := range near[:5] {
				keys = append(keys, d.peer().ID.String())
			}
			for _, d := range slices.Concat(near[5:6], near[9:]) {
				w.check(d.Retire(w.ctx, keys))
			}
			time.Sleep(3 * time.Minute)
		})
		for _, d := range near[5:10] {
			if _, _, writes := d.Duty(wordShard().Position()); !writes {
				w.Error("a replica acknowledges nothing")
			}
		}
		w.saveWithin(due)
	})
}

// Only the holders still give their word, as when all others have had breaks since the loss.
func TestAFenceOutlastsRestartsInTurn(t *testing.T) {
	inShrunkenNetwork(t, 24, func(w *world, near []*device) {
		w.corrupt(near[14:], keepFencesSecret())
		w.start()
		w.publish(1)
		time.Sleep(2 * due)
		for _, d := range near[:5] {
			d.host.Unplug()
		}
		w.saveWithin(fencedWithin)
		for _, d := range near[5:10] {
			w.restart(d)
			time.Sleep(4 * due)
		}
		w.saveWithin(due)
	})
}

func TestAFenceOutlastsARestartOfAll(t *testing.T) {
	inShrunkenNetwork(t, 24, func(w *world, near []*device) {
		w.loseNeighbours(near[:5])
		w.saveWithin(fencedWithin)
		for _, d := range near[5:] {
			w.restart(d)
		}
		w.saveWithin(fencedWithin)
	})
}

// Those who knew the five are replaced one by one by members that slept through the loss, and have no flank to ask.
func TestAFenceOutlastsAllWhoSawTheLoss(t *testing.T) {
	inShrunkenNetwork(t, 24, func(w *world, near []*device) {
		witnesses, sleepers := near[5:10], near[10:15]
		w.corrupt(near[15:], keepFencesSecret())
		w.start()
		w.publish(1)
		setState(sleepers, simnet.Asleep)
		time.Sleep(time.Minute)
		for _, d := range near[:5] {
			d.host.Unplug()
		}
		w.saveWithin(fencedWithin)
		setState(sleepers, simnet.Awake)
		for _, d := range witnesses {
			time.Sleep(3 * due)
			d.host.Unplug()
		}
		time.Sleep(2 * due)
		w.saveWithin(3 * due)
	})
}

// Nobody is left whose word counts, and each may have slept through a return of the five.
func TestKnownBugANapOfAllItsKeepersEndsARangesFences(t *testing.T) {
	inShrunkenNetwork(t, 24, func(w *world, near []*device) {
		w.corrupt(near[10:], keepFencesSecret())
		w.loseNeighbours(near[:5])
		w.saveWithin(fencedWithin)
		setState(near[5:10], simnet.Asleep)
		time.Sleep(3 * due)
		setState(near[5:10], simnet.Awake)
		knownbug.Always(w.T, func() error {
			_, err := w.trySaveWithin(fencedWithin)
			return err
		})
	})
}
