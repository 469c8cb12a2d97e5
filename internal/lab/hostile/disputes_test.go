package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// hideChildrenUntil has the members serve only homes for some time.
func (w *world) hideChildrenUntil(end time.Time) {
	w.corrupt(w.members, []trick{on(wire.ReadMethod, func(c readCall) (none wire.Reply[wire.Page], _ error) {
		if !c.request.Body.Shard.IsHome() && time.Now().Before(end) {
			return none, transport.ErrBusy
		}
		return c.honest()
	})})
}

// The lanes cannot be read at first, and meanwhile the last holder of their hand-over leaves too.
func TestThePostsOfAHandoverThatOneHolderHasAreFlaggedAndThenFound(t *testing.T) {
	for name, signers := range map[string][]int{"sealed by itself and two that left": {0, 20, 21}, "unsealed": nil} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 30, func(w *world) {
				members := w.from(wordShard().Position())
				lanes := shard.Entry{Shard: wordShard(), Handover: lanesOfAnHourAgo(4)}
				for _, rank := range signers {
					lanes.Seal = append(lanes.Seal, w.seal(lanes.Handover, members[rank])...)
				}
				posts := w.plantInChildren(lanes.Handover, 15)
				w.plant(members[:1], lanes)
				w.hideChildrenUntil(time.Now().Add(due + time.Minute))
				w.start()
				members[0].host.Unplug()
				for second := range 60 {
					if found, partial := w.search(w.reader, word); !partial && !slices.Equal(found, posts) {
						w.Fatalf("whole answer %d has %d of 15 posts", second, len(found))
					}
					time.Sleep(time.Second)
				}
				time.Sleep(due)
				w.expect(posts)
			})
		})
	}
}

func TestAHolderThatSignsItsInventionFlagsAWordOnlyForAWhile(t *testing.T) {
	simulate(t, 8, func(w *world) {
		liar := w.replicas(wordShard())[:1]
		invented := shard.Entry{Shard: wordShard(), Handover: anHourAgo(30)}
		invented.Seal = w.seal(invented.Handover, liar[0], w.writer, w.reader)
		w.hideChildrenUntil(time.Now().Add(time.Hour))
		w.corrupt(liar, peddle(func(*agent, ring.Arc) []wire.Stocked { return []wire.Stocked{stocked(invented)} }))
		w.start()
		saved := w.publish(3)
		if _, partial := w.search(w.reader, word); !partial {
			w.Error("the invention is not in dispute")
		}
		time.Sleep(12 * time.Minute)
		w.expect(saved)
		if n := w.handoversOn(w.replicas(wordShard())[1]); n > 0 {
			w.Errorf("a replica has copied %d hand-overs", n)
		}
	})
}
