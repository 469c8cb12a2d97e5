package hostile

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// lieWhen tells a lie to the lookups of the word that lying selects.
func lieWhen(lying func() bool, lie routeLie) []trick {
	told := lieAboutRoutes(lie)[0]
	return []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
		if c.request.Pos != wordShard().Position() || !lying() {
			return c.honest()
		}
		reply, err := told.serve(c.ctx, c.agent, c.from, c.request, func() (any, error) { return c.honest() })
		return reply.(overlay.LookupReply), err
	})}
}

// liesForTwo are the lies that need a second contact to back them up.
func liesForTwo() []routeLie {
	return []routeLie{
		{"accomplices before most of the true holders", func(c lookupCall, reply *overlay.LookupReply, _ *wire.Advice) {
			peers := c.accomplices(c.request.Pos, 1)[:3]
			reply.Peers = append(peers, c.Coalition.honest(reply.Peers)...)[:overlay.RoutePeers]
		}},
		{"two relays each", func(c lookupCall, reply *overlay.LookupReply, advice *wire.Advice) {
			all := c.accomplices(c.request.Pos, 1)
			reply.Peers, advice.Relays = nil, []peerid.Peer{c.self, all[len(all)-1-slices.Index(all, c.self)%2]}
		}},
		{"a shielded home", func(c lookupCall, reply *overlay.LookupReply, advice *wire.Advice) {
			all := c.accomplices(c.request.Pos, 1)
			reply.Peers, advice.Shielded, advice.Relays = nil, true, []peerid.Peer{all[len(all)-1-slices.Index(all, c.self)%2]}
		}},
	}
}

// The reader's link is so quick that the liars and their accomplices are done before any honest contact has answered.
func TestTwoContactsCannotHidePosts(t *testing.T) {
	for _, lie := range append(routeLies(), liesForTwo()...) {
		t.Run(lie.name, func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				var lying atomic.Bool
				members := w.from(wordShard().Position())
				w.corrupt(members[9:11], lieWhen(lying.Load, lie))
				w.corrupt([]*device{members[4], members[11], members[12]})
				w.reader.host.SetLink(simnet.Link{Delay: 4 * hostileDelay})
				w.start()
				saved := w.publish(api.DefaultLimit + 3)
				time.Sleep(due)
				lying.Store(true)
				for range 10 {
					if found, partial := w.pages(w.reader, word, 2); !partial && !slices.Equal(found, saved) {
						w.Fatalf("found %d of %d posts, and no flag", len(found), len(saved))
					}
					time.Sleep(lureLasts)
				}
				w.requireLured()
			})
		})
	}
}

// A write asks two contacts at first, and here those two mostly lie.
func TestTwoContactsCannotHaveAPostSavedOnDistantAccomplices(t *testing.T) {
	simulate(t, 40, func(w *world) {
		var mu sync.Mutex
		var lies int
		lying := func() bool {
			mu.Lock()
			defer mu.Unlock()
			lies--
			return lies >= 0
		}
		members := w.from(wordShard().Position())
		w.corrupt(members[overlay.RoutePeers:], lieWhen(lying, routeLie{apply: func(_ lookupCall, reply *overlay.LookupReply, _ *wire.Advice) {
			for i := range reply.Peers {
				reply.Peers[i] = members[15+i].peer()
			}
		}}))
		w.start()
		var saved []string
		for range 6 {
			mu.Lock()
			lies = 2
			mu.Unlock()
			saved = append(w.publish(1), saved...)
			time.Sleep(due)
		}
		w.expect(saved)
	})
}

// A range has 64 depths, each with other replicas, so a contact that could name any would find some that are hostile.
func TestOneContactCannotSendAPostToARangeOfItsChoice(t *testing.T) {
	simulate(t, 16, func(w *world) {
		var chosen shard.Handover
		var child shard.Shard
		distant := func(d *device) bool { return !slices.Contains(w.replicas(wordShard()), d) }
		for depth := uint8(1); child.IsHome() || slices.ContainsFunc(w.replicas(child)[:3], func(d *device) bool { return !distant(d) }); depth++ {
			chosen = shard.Handover{Range: shard.RangeAt(posting.OrderAt(time.Now()), depth)}
			child = wordShard().Child(chosen, 0)
		}
		var lying atomic.Bool
		w.corrupt(w.from(wordShard().Position())[ring.Replicas:], lieWhen(func() bool { return lying.Swap(false) }, routeLie{apply: func(_ lookupCall, reply *overlay.LookupReply, advice *wire.Advice) {
			reply.Peers, advice.Lanes = nil, []shard.Handover{chosen}
		}}))
		w.corrupt(w.replicas(child)[:3], dropWrites())
		w.start()
		lying.Store(true)
		saved := w.publish(1)
		time.Sleep(due)
		w.expect(saved)
	})
}

func TestFalseLanesAndASilentReplicaDoNotKeepAPostPending(t *testing.T) {
	simulate(t, 16, func(w *world) {
		var lying atomic.Bool
		members := w.from(wordShard().Position())
		w.corrupt(members[:1], keepSilent())
		w.corrupt(members[ring.Replicas:], lieWhen(func() bool { return lying.Swap(false) }, routeLie{apply: func(_ lookupCall, reply *overlay.LookupReply, advice *wire.Advice) {
			reply.Peers, advice.Lanes = nil, []shard.Handover{lanesNow()}
		}}))
		w.start()
		for range 5 {
			lying.Store(true)
			w.publish(1)
			time.Sleep(due)
		}
	})
}

func TestTwoContactsCannotCutASearchShortByAnotherTermsOutline(t *testing.T) {
	simulate(t, 16, func(w *world) {
		const other = "sea"
		var lies atomic.Int32
		w.corrupt(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if c.request.Pos == shard.Word(other).Shard.Position() && c.from.ID == w.reader.peer().ID && lies.Add(1) <= 2 {
				reply.Note = wire.EncodeNote(wire.Advice{Outline: &wire.Outline{Since: posting.OrderAt(time.Now())}})
			}
			return reply, err
		})})
		old := must(posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}.Post(time.Now().AddDate(0, -1, 0), word+" "+other))
		moved := shard.Handover{Range: shard.RangeAt(old.ID.Order(), 30)}
		child := wordShard().Child(moved, 0)
		w.plant(w.from(wordShard().Position())[:overlay.RoutePeers], shard.Entry{Shard: wordShard(), Handover: moved})
		w.plant(w.from(child.Position())[:overlay.RoutePeers], shard.Entry{Shard: child, Record: old})
		second := shard.Word(other).Shard // whose page may come first
		w.plant(w.from(second.Position())[:overlay.RoutePeers], shard.Entry{Shard: second, Record: old})
		w.reader.host.SetLink(simnet.Link{Delay: 2 * honestDelay}) // so that a third contact would be overdue
		w.start()
		answer, err := w.reader.Search(w.ctx, api.Request{Query: word + " " + other})
		if err != nil || len(answer.Results) != 1 {
			w.Errorf("%+v: %v", answer, err)
		}
	})
}
