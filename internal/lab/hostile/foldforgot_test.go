package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// denyFoldsToLanes tells readers of a fold, and no lane that asks.
func denyFoldsToLanes() []trick {
	return onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
		if read.Limit == 0 {
			page.Folded = nil
		}
	})
}

// The lane's stand-ins ask the home, whose quickest replicas have forgotten the fold or deny it.
func TestWritesShowWhenALanesHoldersAreCutOffAndSomeOfItsHomeRestart(t *testing.T) {
	for name, c := range map[string]struct{ liars, restarts int }{"honest": {0, 3}, "two liars": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 60, func(w *world) {
				w.rules.SmallShards = false
				lanes, holders := shard.Handover{Range: sleepInto(time.Minute), LaneBits: 4}, w.holdersOf(wordShard())
				w.plant(holders, shard.Entry{Shard: wordShard(), Handover: lanes})
				lane, at := w.laneApart(lanes), time.Now()
				for !lane.Holds(posting.FirstAt(posting.OrderAt(at))) {
					at = at.Add(-time.Millisecond)
				}
				w.corrupt(holders[:c.liars], denyFoldsToLanes())
				w.start()
				deleted := w.saveAt(at, word)
				time.Sleep(foldedIn)

				heal := w.cutOff(w.holdersOf(lane))
				for _, d := range holders[c.liars:][:c.restarts] {
					d.host.SetLink(simnet.Link{Delay: hostileDelay})
					w.restart(d)
					time.Sleep(due)
				}
				time.Sleep(2 * time.Minute)
				w.delete(deleted)
				time.Sleep(due)
				check := func(when string) {
					if found, partial := w.search(w.reader, word); !partial && slices.Contains(found, deleted) {
						w.Errorf("%s a whole answer has the deleted post", when)
					}
				}
				check("in the cut")
				heal()
				time.Sleep(2 * time.Minute)
				check("after it")
			})
		})
	}
}
