package hostile

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// The other contacts advise relays too, so none of them disputes the liars, whose relays are the quickest.
func TestTwoContactsCannotHideAHotQuerysPostsBehindTheirRelays(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		crowd, members := w.addCrowd(crowdSize), w.from(wordShard().Position())
		accomplices := members[overlay.RoutePeers:][:4]
		var lies atomic.Int32
		w.corrupt(members[overlay.RoutePeers+len(accomplices):], []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if c.from.ID != w.reader.peer().ID || c.request.Pos != wordShard().Position() {
				return reply, err
			}
			if left := lies.Add(-1); left >= 0 {
				relays := []transport.Peer{accomplices[2*left].peer(), accomplices[2*left+1].peer()}
				reply.Peers, reply.Note = nil, wire.EncodeNote(wire.Advice{Relays: relays})
			} else {
				quorum.Sleep(c.ctx, honestDelay)
			}
			return reply, err
		})})
		w.corrupt(accomplices, []trick{on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			if c.from.ID != w.reader.peer().ID {
				return c.honest()
			}
			page := emptyPage(&c.request.Body)
			for _, replica := range w.replicas(wordShard()) {
				page.Responders = append(page.Responders, replica.peer().ID)
			}
			return wire.Reply[wire.Page]{Serving: true, Body: page}, nil
		})})
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		var searching sync.WaitGroup
		defer searching.Wait()
		searching.Go(func() { throng(crowd, 6*time.Second, func(by *device) { w.pages(by, word, 1) }) })
		time.Sleep(3 * time.Second)
		for range 10 {
			lies.Store(2)
			if found, partial := w.search(w.reader, word); !partial && len(found) != len(saved) {
				w.Errorf("a whole answer has %d of %d posts", len(found), len(saved))
			}
		}
	})
}
