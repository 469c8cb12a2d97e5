package hostile

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func (w *world) holdersOf(s shard.Shard) []*device { return w.from(s.Position())[:overlay.RoutePeers] }

// cutOff parts some devices from all others.
func (w *world) cutOff(few []*device) (heal func()) {
	sides := map[bool][]netip.AddrPort{}
	for _, d := range w.all {
		sides[slices.Contains(few, d)] = append(sides[slices.Contains(few, d)], d.host.Addr())
	}
	return w.net.Cut(sides[true], sides[false])
}

// saveAt saves a post of some date, however long that takes.
func (w *world) saveAt(at time.Time, text string) string {
	id := must(w.writer.Publish(w.ctx, api.Draft{Text: text, Time: at})).ID
	for began := time.Now(); must(w.writer.Receipt(w.ctx, id)).State != api.Saved; time.Sleep(time.Second) {
		if time.Since(began) > 5*time.Minute {
			w.Fatal("a post stays pending")
		}
	}
	return id
}

// laneApart returns one whose holders have no other part in the writer's posts.
func (w *world) laneApart(lanes shard.Handover) shard.Shard {
	gate := shard.Author(w.writer.author(), shard.Claims)
	needed := slices.Concat(w.holdersOf(wordShard()), w.replicas(w.writersShard()), w.replicas(gate))
	for _, lane := range wordShard().Children(lanes) {
		if !slices.ContainsFunc(w.holdersOf(lane), func(d *device) bool { return slices.Contains(needed, d) }) {
			return lane
		}
	}
	w.Fatal("no lane lies apart")
	return shard.Shard{}
}

// plantLaneApart opens lanes, and returns one with a date that falls to it, as does the next microsecond.
func (w *world) plantLaneApart() (lane shard.Shard, at time.Time) {
	w.rules.SmallShards = false
	lanes := shard.Handover{Range: sleepInto(time.Minute), LaneBits: 4}
	w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: lanes})
	lane, at = w.laneApart(lanes), time.Now()
	for !lane.Holds(posting.FirstAt(posting.OrderAt(at))) || !lane.Holds(posting.FirstAt(posting.OrderAt(at)+1)) {
		at = at.Add(-time.Millisecond)
	}
	return lane, at
}

// The set that takes their place has not heard that the lane is closed.
func TestWritesWhileAFoldedLanesHoldersAreCutOffShow(t *testing.T) {
	simulate(t, 60, func(w *world) {
		lane, at := w.plantLaneApart()
		w.start()
		deleted := w.saveAt(at, word)
		time.Sleep(foldedIn)

		heal := w.cutOff(w.holdersOf(lane))
		time.Sleep(2 * time.Minute)
		kept := w.saveAt(at.Add(time.Microsecond), word)
		w.delete(deleted)
		check := func(when string) {
			if found, partial := w.search(w.reader, word); !partial && !slices.Equal(found, []string{kept}) {
				w.Errorf("%s a whole answer has the saved post: %t, and the deleted one: %t",
					when, slices.Contains(found, kept), slices.Contains(found, deleted))
			}
		}
		time.Sleep(due)
		check("in the cut")
		heal()
		time.Sleep(2 * time.Minute)
		check("after it")
	})
}

// The liars answer a census before the honest replicas of their lane do, and invent a turn with many records.
func TestTwoReplicasOfOneLaneCannotSpoilAFold(t *testing.T) {
	const searches = 100
	for name, dated := range map[string]func(stopped time.Time) time.Time{
		"the term seems hot":    func(time.Time) time.Time { return time.Now() },
		"the cut is at the top": func(stopped time.Time) time.Time { return stopped },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2*relayNetwork, func(w *world) {
				w.rules.SmallShards = false
				crowd, lanes := w.addCrowd(searches), shard.Handover{Range: sleepInto(time.Minute), LaneBits: 6}
				stopped := time.Now()
				saved := w.plantLanes(stopped, []spell{{6, 25, 200 * time.Millisecond}, {6, 600, 3 * time.Millisecond}})
				invent := func(c foldCall) (wire.Reply[wire.Tail], error) {
					reply, err := c.honest()
					reply.Body.Turns = []wire.Turn{{Start: shard.TurnStart(posting.OrderAt(dated(stopped))), Records: 1000}}
					return reply, err
				}
				w.corrupt(w.replicas(w.laneApart(lanes))[:2], []trick{on(wire.FoldMethod, invent)})
				w.start()
				time.Sleep(2 * foldedIn)
				w.expectFirstPages(crowd, time.Millisecond, saved)
			})
		})
	}
}

// One lane in sixteen answers no fold, and the newest posts are in such a one. Later a crowd comes at once.
func TestAFewLanesThatCannotBeClosedHoldUpNoFold(t *testing.T) {
	simulate(t, 2*relayNetwork, func(w *world) {
		w.rules.SmallShards = false
		crowd := w.addCrowd(60)
		sleepInto(32 * time.Second)
		saved := w.plantLanes(time.Now(), []spell{{6, 1000, 3 * time.Millisecond}})
		w.plantLanes(time.Now().Add(-30*time.Second), []spell{{4, 100, 6 * time.Millisecond}})
		newest := wordShard().Child(shard.Handover{LaneBits: 4}, posting.OrderAt(time.Now()))
		for _, d := range w.members {
			d.hostile, d.tricks = true, []trick{on(wire.FoldMethod, func(c foldCall) (wire.Reply[wire.Tail], error) {
				if c.request.Body.Shard.Lane%16 == newest.Lane {
					return wire.Reply[wire.Tail]{}, nil
				}
				return c.honest()
			})}
		}
		w.start()
		time.Sleep(foldedIn - due)
		w.expectFirstPages(crowd, 5*time.Millisecond, saved)
	})
}

func (w *world) expectFirstPages(crowd []*device, pause time.Duration, saved []string) {
	var failed atomic.Int64
	paced(len(crowd), pause, func(i int) {
		if found, partial := w.pages(crowd[i], word, 1); partial || !slices.Equal(found, saved[:api.DefaultLimit]) {
			failed.Add(1)
		}
	})
	if failed.Load() > 0 {
		w.Errorf("%d of %d answers are flagged or short", failed.Load(), len(crowd))
	}
}
