package hostile

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// flatter names whatever set a fellow does, with a past that goes back to the founding and needs nobody else.
func flatter(armed *atomic.Bool) []trick {
	return []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
		polled, err := c.honest()
		if !armed.Load() {
			return polled, err
		}
		theirs, _ := ask(c.ctx, c.agent, wire.PollMethod, c.from, wire.Poll{Arc: c.request.Arc})
		polled.Stretches, polled.Digest = nil, uint32(c.random())
		for _, s := range theirs.Stretches {
			polled.Stretches = append(polled.Stretches, wire.Stretch{
				Span: s.Span, Named: s.Named, History: lease.Founded(nil).History,
			})
		}
		return polled, err
	})}
}

// halve deals the members behind the voters to two sides, some percent to the first, and cuts those apart.
func (w *world) halve(sides [2][]*device, percent int) [2][]*device {
	for i, d := range w.from(wordShard().Position())[ring.Voters:] {
		side := 1 - ((i+1)*percent/100 - i*percent/100)
		sides[side] = append(slices.Clip(sides[side]), d)
	}
	w.net.Cut(addresses(sides[0]...), addresses(sides[1]...))
	return sides
}

func (w *world) expectFoundOrFlagged(by *device, id string, lasting time.Duration) {
	w.Helper()
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(time.Second) {
		if found, partial := w.search(by, word); !partial && !slices.Contains(found, id) {
			w.Fatal("a whole answer lacks a due post")
		}
	}
}

// inHalves runs a test for an even cut, and for one that leaves the readers a majority.
func inHalves(t *testing.T, test func(w *world, voters []*device, percent int)) {
	for _, percent := range []int{50, 57} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			inLargeNetwork(t, func(w *world, voters []*device) { test(w, voters, percent) })
		})
	}
}

func TestOneVoterOnBothSidesOfACutHidesNoPost(t *testing.T) {
	inHalves(t, func(w *world, v []*device, percent int) {
		var armed atomic.Bool
		w.corrupt(v[8:], flatter(&armed))
		w.start()
		time.Sleep(2 * due)
		armed.Store(true)
		sides := w.halve([2][]*device{{v[0], v[2], v[4], v[6]}, {v[1], v[3], v[5], v[7]}}, percent)
		time.Sleep(5 * due)
		for _, w.writer = range sides[1][:12] { // an author's own shards may be on the other side
			if post := must(w.writer.Publish(w.ctx, api.Draft{Text: word})); post.State == api.Saved {
				time.Sleep(due)
				w.expectFoundOrFlagged(sides[0][0], post.ID, due)
				return
			}
		}
		w.Log("nothing saved")
	})
}

func TestOneLiarCannotVouchForARangeThatIsBeyondACut(t *testing.T) {
	inHalves(t, func(w *world, voters []*device, percent int) {
		var armed atomic.Bool
		w.corrupt(voters[8:], flatter(&armed))
		w.start()
		saved := w.publish(1)[0]
		w.writer.host.Unplug()
		time.Sleep(2 * due)
		armed.Store(true)
		sides := w.halve([2][]*device{voters[7:], voters[:7]}, percent)
		w.expectFoundOrFlagged(sides[0][10], saved, 8*due)
	})
}

// The honest member's operator has retired nobody.
func TestTwoLiarsCannotRetireTheNetworkOfAPeerThatIsCutOff(t *testing.T) {
	simulate(t, 20, func(w *world) {
		members := w.from(wordShard().Position())
		rest, victim, liars := members[:17], members[17], members[18:]
		w.start()
		saved := w.publish(1)[0]
		w.writer.host.Unplug()
		w.net.Cut(addresses(rest...), addresses(members[17:]...))
		time.Sleep(4 * due)
		var keys []string
		for _, d := range rest {
			keys = append(keys, d.peer().ID.String())
		}
		for _, liar := range liars {
			w.check(liar.Retire(w.ctx, keys))
		}
		w.expectFoundOrFlagged(victim, saved, 12*due)
		if post := must(victim.Publish(w.ctx, api.Draft{Text: word})); post.State == api.Saved {
			w.Error("a post is saved beyond the cut, while the rest answer whole")
		}
	})
}
