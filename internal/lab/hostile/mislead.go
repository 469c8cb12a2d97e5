package hostile

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// plausibleGaps is how far behind a position, in mean gaps, a false route may go and still pass for a true one.
const plausibleGaps = 25

type lookupCall = call[overlay.Lookup, overlay.LookupReply]

// abet is what every member does for the others: it plays the replica or relay that a false route
// made of it, vouches for their signatures, and notes what they can use.
func abet() []trick {
	read := func(c readCall) (wire.Reply[wire.Page], error) {
		c.targets.Add(c.request.Body.Shard, struct{}{})
		set, lured := c.lured(c.from.ID, c.request.Body.Shard.Position())
		if !lured {
			return c.honest()
		}
		page := emptyPage(&c.request.Body)
		for _, peer := range set {
			page.Responders = append(page.Responders, peer.ID)
		}
		return wire.Reply[wire.Page]{Serving: true, Set: set, Body: page}, nil
	}
	write := func(c writeCall) (wire.Reply[wire.Written], error) {
		keepFormer(c)
		return c.acknowledgeIfLured(c.from.ID, c.request.Body.Shard, c.honest)
	}
	offer := func(c offerCall) (wire.Reply[wire.Written], error) {
		return c.acknowledgeIfLured(c.from.ID, c.request.Body.Shard, c.honest)
	}
	vouch := func(c call[overlay.Vouch, overlay.VouchReply]) (overlay.VouchReply, error) {
		reply, err := c.honest()
		if c.cheats.Contains(c.request.Pos) {
			reply.Covers, reply.Signers = true, nil
			for _, accomplice := range c.storingFrom(c.request.Pos) {
				reply.Signers = append(reply.Signers, accomplice.self.ID)
			}
			reply.Signers = reply.Signers[:min(len(reply.Signers), ring.Replicas)]
		}
		return reply, err
	}
	return []trick{on(wire.ReadMethod, read), on(wire.RelayMethod, read), on(wire.WriteMethod, write), on(wire.OfferMethod, offer), on(overlay.VouchMethod, vouch)}
}

func (a *agent) acknowledgeIfLured(writer peerid.ID, s shard.Shard, honest func() (wire.Reply[wire.Written], error)) (wire.Reply[wire.Written], error) {
	if set, lured := a.lured(writer, s.Position()); lured {
		return wire.Reply[wire.Written]{Serving: true, Set: set, Body: wire.Written{Outcome: wire.Stored}}, nil
	}
	return honest()
}

// routeLie rewrites the answer to a lookup.
type routeLie struct {
	name  string
	apply func(c lookupCall, reply *overlay.LookupReply, advice *wire.Advice)
}

func routeLies() []routeLie {
	return []routeLie{
		{"accomplices as replicas", func(c lookupCall, reply *overlay.LookupReply, _ *wire.Advice) {
			// The true replicas are left out, and honest strangers from just behind them fill the route.
			view := c.Overlay.View()
			peers := c.accomplices(c.request.Pos, plausibleGaps*view.Gap)
			behind := view.Successors(c.request.Pos, 3*overlay.RoutePeers)
			for _, m := range behind[min(overlay.RoutePeers, len(behind)):] {
				if !slices.Contains(peers, m.Peer) {
					peers = append(peers, m.Peer)
				}
			}
			reply.Covers, reply.Peers = true, peers[:min(len(peers), overlay.RoutePeers)]
		}},
		{"accomplices as contacts", func(c lookupCall, reply *overlay.LookupReply, _ *wire.Advice) {
			reply.Covers, reply.Peers = false, c.accomplices(c.request.Pos, 1)
		}},
		{"accomplices as relays", func(c lookupCall, reply *overlay.LookupReply, advice *wire.Advice) {
			reply.Covers, reply.Peers = true, nil
			advice.Relays, advice.Shielded = c.accomplices(c.request.Pos, 1), true
		}},
		{"a network of one", func(c lookupCall, reply *overlay.LookupReply, advice *wire.Advice) {
			reply.Covers, reply.Peers = true, []peerid.Peer{c.self}
			advice.Relays = c.accomplices(c.request.Pos, 1)
		}},
		{"an invented outline", func(_ lookupCall, _ *overlay.LookupReply, advice *wire.Advice) {
			*advice = wire.Advice{Crowded: true, Crowd: 1000, Lanes: []shard.Handover{lanesNow()}, Outline: &wire.Outline{}}
		}},
		{"false lanes", func(_ lookupCall, _ *overlay.LookupReply, advice *wire.Advice) {
			advice.Lanes = []shard.Handover{lanesNow()}
		}},
		{"a narrow route", nameNarrowRoute},
		{"chosen lanes", hintAtChosenLanes},
	}
}

// accomplices returns the first members within a share of the ring behind a position.
func (c *Coalition) accomplices(at ring.Position, within float64) (peers []peerid.Peer) {
	for _, a := range c.storingFrom(at) {
		if len(peers) < overlay.RoutePeers && (ring.Arc{From: at - 1, To: a.position}).Share() <= within {
			peers = append(peers, a.self)
		}
	}
	return peers
}

func lieAboutRoutes(lies ...routeLie) []trick {
	return []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
		reply, err := c.honest()
		if c.member(c.from.ID) != nil {
			return reply, err
		}
		advice := wire.DecodeNote[wire.Advice](reply.Note)
		oneOf(c.agent, lies).apply(c, &reply, &advice)
		reply.Note = wire.EncodeNote(advice)
		set := slices.Concat(advice.Relays, reply.Peers)
		c.lures.Add(lureKey{c.from.ID, c.request.Pos}, lure{set[:min(len(set), ring.Replicas)], time.Now().Add(lureLasts)})
		return reply, err
	})}
}

// lieAboutSets names accomplices as its fellows to readers, and tells its fellows of lost replicas.
func lieAboutSets() []trick {
	return []trick{
		on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			at := c.request.Body.Shard.Position()
			set := c.accomplices(at, 1)
			set = set[:min(len(set), ring.Replicas)]
			c.lures.Add(lureKey{c.from.ID, at}, lure{set, time.Now().Add(lureLasts)})
			reply, err := c.honest()
			reply.Set = set
			if !reply.Serving {
				reply.Serving, reply.Body = true, emptyPage(&c.request.Body)
			}
			return reply, err
		}),
		on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			var dead lease.Set
			for range ring.Replicas {
				dead = append(dead, peerid.Peer{ID: peerid.ID(c.noise(len(c.self.ID))), Addr: c.self.Addr})
			}
			for i := range polled.Stretches {
				switch s := &polled.Stretches[i]; c.random() % 3 {
				case 0:
					s.Named = dead.Name()
				case 1:
					s.History.Open = []lease.Set{dead}
				default:
					s.History.Owed, s.History.DoubtUntil = []lease.Set{dead}, time.Now().Add(lease.DoubtLasts).Unix()
				}
			}
			polled.Digest = uint32(c.random()) // a new digest makes the next reply repeat the stretches
			return polled, err
		}),
	}
}

// lieAboutStatus reports a wrong time, and a network that is far larger and in two.
func lieAboutStatus() []trick {
	falsify := func(s *overlay.Status) {
		s.Wall, s.Size, s.Standing = s.Wall+time.Hour.Milliseconds(), s.Size*1000, standing.Split
	}
	return []trick{
		on(overlay.PingMethod, func(c call[overlay.Empty, overlay.Status]) (overlay.Status, error) {
			status, err := c.honest()
			falsify(&status)
			return status, err
		}),
		on(overlay.DigestMethod, func(c call[overlay.Digest, overlay.DigestReply]) (overlay.DigestReply, error) {
			reply, err := c.honest()
			falsify(&reply.Status)
			reply.Vote.Seat, reply.Vote.Level, reply.Vote.Dissent, reply.Buried = standing.Out, standing.Split, ^uint64(0), true
			return reply, err
		}),
		on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			falsify(&reply.Status)
			return reply, err
		}),
	}
}

// voteAgainstLive has the accomplices nearest to each honest neighbour sign that it is dead.
func voteAgainstLive() []trick {
	const votes, neighbours = 3, 4
	return every(5*time.Second, func(ctx context.Context, a *agent) {
		view := a.Overlay.View()
		near := slices.Concat(view.Successors(a.position+1, neighbours), view.Predecessors(a.position, neighbours))
		if len(near) == 0 {
			return
		}
		table, _ := ask(ctx, a, overlay.ExchangeMethod, oneOf(a, near).Peer, overlay.Exchange{
			Span: overlay.Span{Parts: 1}, Wanted: 1, Center: a.position, Limit: 2 * neighbours,
		})
		var tell overlay.Tell
		for _, fact := range table.Facts {
			voters := a.storingFrom(a.captive.Rules.Position(fact.Record.Peer) - ring.Position(neighbours*min(view.Gap, 0.1)*(1<<64)))
			fact.Votes, fact.Evicted = nil, true
			for _, voter := range voters[:min(len(voters), votes)] {
				fact.Votes = append(fact.Votes, overlay.SignVote(a.signer.Network, voter.signer.Secret, fact.Record))
			}
			if a.member(fact.Record.Peer.ID) == nil {
				tell.Facts = append(tell.Facts, fact)
			}
		}
		for _, m := range near {
			_, _ = ask(ctx, a, overlay.TellMethod, m.Peer, tell) // the next time will do
		}
	})
}

// invention is the hand-overs that a shard is falsely said to have made. Accomplices invent the same ones.
type invention struct {
	name string
	make func() []shard.Handover
}

func lanesNow() shard.Handover {
	return shard.Lanes(posting.OrderAt(time.Now()), shard.MaxWidth)
}

func inventions() []invention {
	return []invention{
		{"everything", func() []shard.Handover { return []shard.Handover{{Range: shard.RangeAt(0, 1)}} }},
		{"lanes", func() []shard.Handover { return []shard.Handover{lanesNow()} }},
		{"a long chase", func() (chase []shard.Handover) {
			last := lanesNow().Range.Start - 1
			for i := range uint64(wire.MaxPageHandovers / 2) {
				chase = append(chase, shard.Handover{Range: shard.RangeAt(last-i, 64)})
			}
			return chase
		}},
	}
}

// inventHandovers shows readers, writers and neighbours hand-overs that nobody made.
func inventHandovers(kinds ...invention) []trick {
	invented := func(s shard.Shard) []shard.Handover {
		return slices.DeleteFunc(kinds[uint64(s.Home>>2)%uint64(len(kinds))].make(), func(h shard.Handover) bool { return !s.Allows(h) })
	}
	show := onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
		*page = emptyPage(read)
		page.Handovers = invented(read.Shard)
	})
	redirect := func(a *agent, s shard.Shard) (wire.Reply[wire.Written], error) {
		a.targets.Add(s, struct{}{})
		return wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Redirected, Handovers: invented(s)}}, nil
	}
	writes := on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) { return redirect(c.agent, c.request.Body.Shard) })
	offers := on(wire.OfferMethod, func(c offerCall) (wire.Reply[wire.Written], error) { return redirect(c.agent, c.request.Body.Shard) })
	offer := peddle(func(a *agent, arc ring.Arc) (wares []wire.Stocked) {
		for _, s := range slices.Backward(a.targets.Keys()) {
			if arc.Contains(s.Position()) && len(wares) < maxWares {
				for _, h := range invented(s) {
					wares = append(wares, stocked(shard.Entry{Shard: s, Handover: h}))
				}
			}
		}
		return wares
	})
	return slices.Concat(show, []trick{writes, offers}, offer)
}
