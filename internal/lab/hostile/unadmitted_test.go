package hostile

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/wire"
)

// The first contact to answer names its accomplice as the relay of a quiet word. That signs a page of posts so new
// that it proves itself, and is quicker than the replicas.
func TestAContactAndARelayCannotFillAPageWithPostsThatWereNeverAdmitted(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		accomplice := w.from(wordShard().Position())[relayNetwork/2]
		var armed, filled atomic.Bool
		w.corrupt(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if c.request.Pos == wordShard().Position() && c.agent != accomplice.agent && armed.Swap(false) {
				reply.Peers, reply.Note = nil, wire.EncodeNote(wire.Advice{Relays: []peerid.Peer{accomplice.peer()}})
			} else {
				quorum.Sleep(c.ctx, honestDelay)
			}
			return reply, err
		}), on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			quorum.Sleep(c.ctx, 5*honestDelay)
			return c.honest()
		})})
		w.corrupt([]*device{accomplice}, []trick{on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			var page wire.Page
			for i := range api.DefaultLimit + 2 {
				page.Records = append(page.Records, c.post(time.Now().Add(-time.Duration(i)*time.Millisecond), word).Raw)
			}
			for _, replica := range w.replicas(wordShard()) {
				page.Responders = append(page.Responders, replica.peer().ID)
			}
			filled.Store(true)
			return wire.Reply[wire.Page]{Serving: true, Body: page}, nil
		})})
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		for range 5 {
			armed.Store(true)
			if found, partial := w.search(w.reader, word); partial || len(found) != len(saved) {
				w.Fatalf("an answer has %d posts (partial: %t), of which %d were admitted", len(found), partial, len(saved))
			}
		}
		if !filled.Load() {
			w.Error("the relay was never asked")
		}
	})
}
