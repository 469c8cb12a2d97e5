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
	lanes := shard.Lanes(sleepInto(time.Minute).Start, 16)
	w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: lanes})
	lane, at = w.laneApart(lanes), time.Now()
	for wordShard().Child(lanes, posting.OrderAt(at)) != lane || wordShard().Child(lanes, posting.OrderAt(at)+1) != lane {
		at = at.Add(-time.Millisecond)
	}
	return lane, at
}

// The set that takes their place has none of its records.
func TestWritesWhileALanesHoldersAreCutOffShow(t *testing.T) {
	simulate(t, 60, func(w *world) {
		lane, at := w.plantLaneApart()
		w.start()
		deleted := w.saveAt(at, word)
		time.Sleep(due)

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
