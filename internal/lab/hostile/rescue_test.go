package hostile

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// swampLanes makes every member refuse the readers of the word's lanes while busy says so, but not those who relay.
func (w *world) swampLanes(busy func() bool) {
	w.corrupt(w.members, []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
		if read := c.request.Body; read.Shard.IsLane() && read.Shard.Lane%8 == 0 && !read.Relaying && busy() {
			return wire.Reply[wire.Page]{}, transport.ErrBusy
		}
		return c.honest()
	})})
}

func TestALoneReaderThatLanesTurnAwayGetsItsPageFromRelays(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		w.swampLanes(func() bool { return true })
		saved := w.startSilentWord()
		if found, partial := w.search(w.reader, word); partial || !slices.Equal(found, saved[:api.DefaultLimit]) {
			w.Errorf("found %d posts, partial %t", len(found), partial)
		}
	})
}

// Every relay fills its page with new posts that were never admitted, and the lanes serve the reader's second try.
func TestRelaysThatALoneReaderAsksForAddNoPostsOfTheirOwn(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		var asked atomic.Bool
		w.swampLanes(func() bool { return !asked.Load() })
		w.corrupt(w.members, []trick{on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			if read := c.request.Body; read.Relaying || read.Limit == 0 || read.High != shard.Top() {
				return c.honest()
			}
			asked.Store(true)
			reply := wire.Reply[wire.Page]{Serving: true}
			for _, d := range w.replicas(wordShard()) {
				reply.Body.Responders = append(reply.Body.Responders, d.peer().ID)
			}
			for i := range 2 * api.DefaultLimit {
				post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Duration(i)*time.Millisecond), word))
				reply.Body.Records = append(reply.Body.Records, post.Raw)
			}
			return reply, nil
		})})
		saved := w.startSilentWord()
		found, partial := w.search(w.reader, word)
		if !asked.Load() || partial || !slices.Equal(found, saved[:api.DefaultLimit]) {
			w.Errorf("found %d posts, partial %t, after asking relays: %t", len(found), partial, asked.Load())
		}
	})
}
