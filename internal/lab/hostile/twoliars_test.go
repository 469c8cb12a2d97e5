package hostile

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// deceivedByTwoQuickContacts reports whether a search lacks both a post and a flag. Its first two contacts name the
// members from some place after the word's position on, and the others tell the truth late.
func (w *world) deceivedByTwoQuickContacts(place int) bool {
	var searching atomic.Bool
	var lookups atomic.Int32
	members := w.from(wordShard().Position())
	lie := lieAboutRoutes(routeLie{apply: func(_ lookupCall, reply *overlay.LookupReply, _ *wire.Advice) {
		for i := range reply.Peers {
			reply.Peers[i] = members[place+i].peer()
		}
	}})[0]
	w.corrupt(members[place:], []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
		if !searching.Load() || c.from.ID != w.reader.peer().ID || c.request.Pos != wordShard().Position() {
			return c.honest()
		}
		if lookups.Add(1) > 2 {
			async.Sleep(c.ctx, 400*time.Millisecond)
			return c.honest()
		}
		reply, err := lie.serve(c.ctx, c.agent, c.from, c.request, func() (any, error) { return c.honest() })
		return reply.(overlay.LookupReply), err
	})})
	w.reader.host.SetLink(simnet.Link{Delay: 4 * hostileDelay}) // so that the true replicas are not late
	w.start()
	w.publish(1)
	time.Sleep(due)
	searching.Store(true)
	found, partial := w.search(w.reader, word)
	return len(found) == 0 && !partial
}

func TestTwoQuickContactsCannotHidePostsBehindDistantAccomplices(t *testing.T) {
	simulate(t, 40, func(w *world) {
		if w.deceivedByTwoQuickContacts(15) {
			w.Error("a whole answer lacks the post")
		}
	})
}

func TestTwoQuickContactsCannotHidePostsBehindNearAccomplices(t *testing.T) {
	simulate(t, 40, func(w *world) {
		if w.deceivedByTwoQuickContacts(4) {
			w.Error("a whole answer lacks the post")
		}
	})
}
