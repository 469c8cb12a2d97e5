package hostile

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// nameFalsely has the first few contacts that are asked for the word, once armed is set, name a false route from
// then on. The others tell the truth, at an honest peer's pace.
func nameFalsely(armed *atomic.Bool, few int32, route []*device) []trick {
	var liars sync.Map
	var places atomic.Int32
	lie := lieAboutRoutes(routeLie{apply: func(_ lookupCall, reply *overlay.LookupReply, _ *wire.Advice) {
		reply.Covers, reply.Peers = true, nil
		for _, d := range route {
			reply.Peers = append(reply.Peers, d.peer())
		}
	}})[0]
	return []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
		if c.request.Pos != wordShard().Position() || !armed.Load() {
			return c.honest()
		}
		if _, lies := liars.Load(c.self.ID); !lies && places.Add(1) > few {
			async.Sleep(c.ctx, 2*honestDelay)
			return c.honest()
		}
		liars.Store(c.self.ID, true)
		reply, err := lie.serve(c.ctx, c.agent, c.from, c.request, func() (any, error) { return c.honest() })
		return reply.(overlay.LookupReply), err
	})}
}

// requireSavedOnlyIfHeld publishes a post, and returns its id.
func (w *world) requireSavedOnlyIfHeld() string {
	w.Helper()
	receipt := must(w.writer.Publish(w.ctx, api.Draft{Text: word}))
	holds := func(d *device) bool { return len(w.entries(d, wordShard())) > 0 }
	if holders := quorum.Count(w.replicas(wordShard()), holds); receipt.State == api.Saved && holders < ring.Quorum {
		w.Errorf("a post is saved, and %d of its word's replicas have it", holders)
	}
	return receipt.ID
}

// The five replicas are honest, and merely late.
func TestOneContactAndTwoStandbysCannotHaveAPostSavedOnStrangers(t *testing.T) {
	simulate(t, 40, func(w *world) {
		var armed atomic.Bool
		members := w.from(wordShard().Position())
		route := slices.Concat(members[ring.Replicas:overlay.RoutePeers], members[20:25])
		w.corrupt(members[ring.Replicas:], nameFalsely(&armed, 1, route))
		w.start()
		armed.Store(true)
		heal := w.net.Cut(addresses(w.writer), addresses(members[:ring.Replicas]...))
		id := w.requireSavedOnlyIfHeld()
		heal()
		time.Sleep(due)
		w.expectStored([]string{id})
	})
}

func TestThreeQuickContactsCannotHaveAPostSavedOnDistantAccomplices(t *testing.T) {
	simulate(t, 40, func(w *world) {
		var armed atomic.Bool
		members := w.from(wordShard().Position())
		w.corrupt(members[overlay.RoutePeers:], nameFalsely(&armed, 3, members[15:22]))
		w.start()
		armed.Store(true)
		w.requireSavedOnlyIfHeld()
	})
}

func TestThreeQuickContactsCannotHidePostsBehindDistantAccomplices(t *testing.T) {
	simulate(t, 40, func(w *world) {
		var armed atomic.Bool
		members := w.from(wordShard().Position())
		w.corrupt(members[overlay.RoutePeers:], nameFalsely(&armed, 3, members[15:22]))
		w.reader.host.SetLink(simnet.Link{Delay: 4 * hostileDelay})
		w.start()
		saved := w.publish(1)
		time.Sleep(due)
		armed.Store(true)
		w.check(w.silentlyWrong(saved))
		w.requireLured()
	})
}

// A liar has a choice of lanes, each with other replicas, and picks one in which its accomplices are a quorum.
func TestTwoContactsCannotSendAPostToAFalseLane(t *testing.T) {
	simulate(t, 40, func(w *world) {
		w.hintAtFalseLane(ring.Quorum)
		w.requireSavedOnlyIfHeld()
	})
}

// hintAtFalseLane starts the network. A post that is made at once is sent to a lane with so many droppers.
func (w *world) hintAtFalseLane(droppers int) {
	order := posting.OrderAt(time.Now().Add(due))
	lanes := shard.Lanes(order, 2)
	atHome := func(d *device) bool { return slices.Contains(w.replicas(wordShard()), d) }
	for slices.ContainsFunc(w.replicas(wordShard().Child(lanes, order)), atHome) {
		lanes.Width++
	}
	var lies atomic.Int32
	hint := routeLie{apply: func(_ lookupCall, reply *overlay.LookupReply, advice *wire.Advice) {
		reply.Peers, reply.Gist, advice.Lanes = nil, overlay.Gist{}, []shard.Handover{lanes}
	}}
	w.corrupt(w.from(wordShard().Position())[ring.Replicas:], lieWhen(func() bool { return lies.Add(-1) >= 0 }, hint))
	acknowledge := on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
		if !c.request.Body.Hinted {
			return c.honest()
		}
		return wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Stored}}, nil
	})
	w.corrupt(w.replicas(wordShard().Child(lanes, order))[:droppers], []trick{acknowledge})
	w.start()
	lies.Store(ring.Quorum) // or an honest contact may be first
}
