package hostile

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestOneInventorSendsAReaderThroughOneLane(t *testing.T) {
	signed := func(w *world, h shard.Handover, by *device) *wire.Countersignature {
		return &wire.Countersignature{Handover: h, By: w.seal(h, by)[0]}
	}
	for name, forge := range map[string]func(w *world, holders []*device) *wire.Countersignature{
		"none":         func(*world, []*device) *wire.Countersignature { return nil },
		"its own":      func(w *world, holders []*device) *wire.Countersignature { return signed(w, lanesNow(), holders[0]) },
		"a stranger's": func(w *world, _ []*device) *wire.Countersignature { return signed(w, lanesNow(), w.writer) },
		"of fewer lanes": func(w *world, holders []*device) *wire.Countersignature {
			return signed(w, lanesOfAnHourAgo(2), holders[1])
		},
		"altered": func(w *world, holders []*device) *wire.Countersignature {
			return &wire.Countersignature{Handover: lanesNow(), By: w.seal(lanesOfAnHourAgo(2), holders[1])[0]}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				var mu sync.Mutex
				holders, read := w.holdersOf(wordShard()), map[shard.Shard]bool{}
				w.corrupt(holders[:1], onPagesOf(wordShard(), func(page *wire.Page) {
					page.Handovers, page.Countersignature = []shard.Handover{lanesNow()}, forge(w, holders)
				}))
				w.ignoreReadsAt(holders[ring.Replicas:])
				w.corrupt(w.members, onPages(func(_ *agent, asked *wire.Read, _ *wire.Page) {
					mu.Lock()
					defer mu.Unlock()
					if asked.Shard.InLane() {
						read[asked.Shard] = true
					}
				}))
				w.start()
				saved := w.publish(3)
				time.Sleep(due)
				w.expect(saved)
				mu.Lock()
				defer mu.Unlock()
				if len(read) != 1 {
					w.Errorf("%d lanes were read", len(read))
				}
			})
		})
	}
}

// hideALonePost puts the word's only post into one of many lanes. Four holders deny those and two ignore readers.
// The fifth is honest, and the others sign for it unless they are among the unwilling.
func (w *world) hideALonePost(lane uint8, sealers, unwilling []int) (check func() error) {
	lanes, holders := lanesOfAnHourAgo(shard.MaxWidth), w.holdersOf(wordShard())
	post := w.postFor(lanes, lane, posting.FirstAt(lanes.Range.Start).Time())
	handover := shard.Entry{Shard: wordShard(), Handover: lanes}
	for _, i := range sealers {
		handover.Seal = append(handover.Seal, w.seal(lanes, w.from(wordShard().Position())[i])...)
	}
	w.plantOnHolders(handover)
	w.plantIn(wordShard().Child(lanes, post.ID.Order()), post)
	w.denyLanesAtHome()
	for _, i := range unwilling {
		w.corrupt(holders[i:i+1], shun(transport.ErrSilent, always, wire.EndorseMethod.Code))
		holders[i].rash = true
	}
	w.start()
	return func() error {
		if found, partial := w.search(w.reader, word); len(found) != 1 {
			return fmt.Errorf("the answer lacks the post (partial: %t)", partial)
		}
		return nil
	}
}

func TestFourLiarsWhoSignNothingHideNoLonePost(t *testing.T) {
	liars, allButOne, gone := []int{0, 1, 2, 3}, []int{0, 1, 2, 3, 5, 6}, []int{9, 10, 11}
	for name, c := range map[string]struct {
		lane               uint8
		sealers, unwilling []int
	}{
		"the honest sign anew":   {37, gone, liars},
		"only one of them does":  {37, nil, allButOne[:5]},
		"a signer is present":    {37, []int{4, 6, 11}, allButOne},
		"its first lane has one": {1, gone, allButOne},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 40, func(w *world) { w.check(w.hideALonePost(c.lane, c.sealers, c.unwilling)()) })
		})
	}
}

func TestAHolderThatRestartsHasItsLanesCountersignedAgain(t *testing.T) {
	simulate(t, 40, func(w *world) {
		check := w.hideALonePost(37, nil, []int{0, 1, 2, 3})
		w.restart(w.holdersOf(wordShard())[4])
		time.Sleep(due)
		w.check(check())
	})
}

// The honest holder then has nothing that an inventor lacks.
func TestKnownBugLanesThatNoOtherHolderEverSignedHideALonePost(t *testing.T) {
	simulate(t, 40, func(w *world) { knownbug.Always(w.T, w.hideALonePost(37, nil, []int{0, 1, 2, 3, 5, 6})) })
}
