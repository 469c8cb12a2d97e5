package search

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// MaxAge is the oldest that a page may be, so that it holds every post saved 10 s before.
	MaxAge = 9500 * time.Millisecond
	// NotYetDue is the span before now in which no post can have been saved, or deleted, 10 s ago:
	// what is left of the 10 s after the slack that clocks are allowed.
	NotYetDue = 5 * time.Second
	// RecordBytes and its fellows size the padding that earns a page in one round trip.
	RecordBytes, refBytes, handoverBytes = 235, 14, 14
	maxPadded                            = 6800
	// fewMatchesBytes is what one datagram earns, and enough for most queries of three words.
	fewMatchesBytes = 2200
	// After paddedRefusals, the padding would mostly buy more of them, and keep the network short of upload.
	paddedRefusals = 3
	// ExtraRefs is the most references that a page adds for posts that others may lack.
	ExtraRefs = 10
	// MaxLimit is the most results that one read asks for.
	MaxLimit = 120
	// fullPages is the number of peers that are asked for records at first.
	fullPages = 2
)

var errStale = errors.New("the page is too old")

// gather reads one page of one shard from a quorum of its replicas or relays.
type gather struct {
	*scan
	read  wire.Read
	first bool
	// wanted is the number of results that make the page a full one.
	wanted  int
	padded  bool
	crowded bool
	hurried bool
	turn    int

	round *quorum.Round[wire.Page]
	relayPlan
	// refusals counts the times that a peer was too busy to send records, and refusers are those that sent references instead.
	refusals        atomic.Int32
	refusers        sync.Map
	askedForRecords time.Time
	// quorate is when a quorum had first answered.
	quorate time.Time
	// checkEnds is when the peers should have answered that were asked because contacts disagree about relays.
	checkEnds time.Time
}

func (s *scan) newGather(src *source, low posting.ID, found, width int) *gather {
	wanted := min(s.want, MaxLimit-s.slack)
	if src.shard.LaneBits > 0 && 1<<src.shard.LaneBits <= someLanes && found == 0 {
		wanted = (wanted + 1) / 2 // the few lanes share the page between them
	}
	if src.shard.LaneBits > 0 && !src.again && !s.relaying {
		wanted = min(wanted, laneShare(s.want, src.shard.LaneBits))
	}
	// A long list's home first names only one wave of shards, so that even a page of references fits a packet.
	extra, handovers := uint8(0), uint8(math.MaxUint8)
	if src.first {
		handovers = maxReads
	}
	if src.first && s.relays && !s.relaying {
		extra = ExtraRefs
	}
	have := without(s.have, func(r wire.Ref) bool { return r.Order() > src.high.Order() || !src.shard.Spans(r.Order()) })
	crowded := s.crowded || src.shard.LaneBits > 0 || s.Endpoint.Strained()
	return &gather{
		crowded: crowded,
		hurried: src.first && !s.relaying && !crowded && s.Endpoint.TypicalRTT() >= hurriedLink,
		scan:    s, first: src.first, wanted: wanted, padded: width <= fewLanes || src.shard.LaneBits > 0 && width <= someLanes/2, turn: s.Rand.IntN(ring.Replicas),
		read: wire.Read{
			Shard: src.shard, Filter: s.pool.matcher.Filter, Low: low, High: src.high,
			Limit: uint8(wanted + s.slack), Extra: extra, Handovers: handovers, Proofs: s.proofs, Doubted: src.mayHold(s.doubted), Relaying: s.relaying && !s.forwarding, Have: have[:min(len(have), 2*wanted)],
		},
	}
}

func (g *gather) run(ctx context.Context) gathered {
	routes := g.routes
	if !g.first || routes == nil {
		routes = g.Overlay.Route(ctx, g.read.Shard.Position(), overlay.RouteOptions{Class: transport.Search})
	}
	g.round = quorum.Start(ctx, g.Client, routes, g.asker(wire.ReadMethod, wire.AsReplica, g.sendsRecords))
	defer g.round.Close()
	g.round.Standbys = true
	if g.first && g.relays {
		g.round.Divert = g.divert
		g.forward()
	}
	if g.hurried {
		g.round.Widen()
	}
	for g.round.Next() {
		if got := g.beyondDoubt(); got.ok {
			return got
		}
		if got := g.merge(); got.good || g.makeDo(got) {
			// A peer that will not send what it refers to is a liar, unless many are too busy to.
			got.doubtful = got.doubtful || got.dissent && g.Endpoint.Strained()
			return got
		}
		if g.first && g.troubled != nil && g.round.Unable(func(p wire.Page) bool { return p.Partial }) >= ring.Quorum {
			g.troubled()
		}
	}
	return gathered{responders: respondersOf(g.round.Answers())}
}

// makeDo reports whether to settle for a page that falls short, and else does what may improve it. A
// quorum first waits for the others, then asks for the records that it has only references to.
func (g *gather) makeDo(got gathered) bool {
	if !got.ok {
		if g.hedgeRelays(); g.round.Late() {
			g.askForRecords()
		}
		return false
	}
	if g.quorate.IsZero() {
		g.quorate = time.Now()
	}
	if got.relayed && got.doubtful && got.doubters < ring.Quorum && g.replaceDoubters() {
		return false
	}
	if !got.usable && g.refusals.Load() > 0 {
		g.hedgeRelays()
	}
	typical := g.Endpoint.TypicalRTT()
	patience := typical * 5 / 2
	switch {
	case got.full && got.doubters >= ring.Replicas:
		patience = 0 // too few are left to make a quorum that is sure
	case got.full && got.doubters >= ring.Quorum:
		g.round.Widen()
		patience = g.Endpoint.LateRTT()
	case got.doubtful && len(g.tried) > 0:
		patience = Tick / 2 // the relays that are sure may have had to fetch their pages first
	case got.full && !got.doubtful && got.surprising:
		patience = max(g.Endpoint.LateRTT(), minHedge)
	case got.full && !got.doubtful && got.contested:
		patience = typical / 2 // the proofs take two round trips, and one more page may spare them
	case got.full && !got.doubtful && got.bare:
		return !g.round.AwaitsMore()
	case !g.round.Late() && g.refusals.Load() < int32(fullPages-btoi(g.crowded)) && !g.waited(typical/2), g.askForRecords():
		return false
	case !g.askedForRecords.IsZero():
		patience = max(patience, g.askedForRecords.Sub(g.quorate)+max(g.Endpoint.LateRTT(), minHedge))
	}
	if !g.waited(patience) {
		return false
	}
	if !got.usable {
		g.hedgeRelays()
	}
	return got.usable
}

// waited reports whether the quorum is d old or nobody else may answer, and if not sets an alarm.
func (g *gather) waited(d time.Duration) bool {
	if time.Since(g.quorate) >= d || !g.round.Waiting() {
		return true
	}
	g.round.WakeAt(g.quorate.Add(d))
	return false
}

// sendsRecords reports whether a replica is one of those asked for records. The others send
// references, which show if those left any out. Replicas are always asked in one order, so they take turns.
func (g *gather) sendsRecords(to quorum.Target) bool {
	switch {
	case to.Standby:
		return false
	case to.Nth >= ring.Replicas: // the first route was stale or false
		return (to.Nth == ring.Replicas || to.Nth == ring.Replicas+ring.Quorum) && !g.crowded
	}
	return (to.Nth+g.turn)%ring.Replicas < g.senders()
}

// senders is the number of replicas that are asked for records at first.
func (g *gather) senders() int {
	switch {
	case g.crowded || g.relaying:
		return 1
	case g.hurried || !g.padded: // of many shards read at once, one would be sure to need a second request
		return fullPages + 1
	}
	return fullPages
}

// asker returns the request to replicas, or to relays in some role.
func (g *gather) asker(method transport.Method[wire.Request[wire.Read], wire.Reply[wire.Page]], role wire.Role, full func(quorum.Target) bool) quorum.Ask[wire.Page] {
	call := func(ctx context.Context, to quorum.Target, brief bool) (wire.Reply[wire.Page], error) {
		method, read := method, g.read
		if read.Role, read.Brief = role, brief; brief {
			read.Have, method.ReplyBytes = nil, 200+int(read.Limit+read.Extra)*refBytes
			if g.first && len(g.pool.matcher.Terms()) > 1 {
				method.ReplyBytes = max(method.ReplyBytes, 200+int(read.Handovers)*handoverBytes)
			}
		} else if g.padded && g.refusals.Load() < paddedRefusals {
			method.ReplyBytes = min(g.pageBytes(), maxPadded)
			if len(g.pool.matcher.Terms()) > 2 {
				method.ReplyBytes = min(method.ReplyBytes, fewMatchesBytes)
			}
		}
		method.Spared = role == wire.AsReplica && !to.Repeat && g.senders() > 1
		return method.Call(ctx, g.Endpoint, to.Peer, wire.Request[wire.Read]{Named: to.Named, Body: read})
	}
	return func(ctx context.Context, to quorum.Target) (wire.Reply[wire.Page], error) {
		brief := !to.Repeat && !full(to)
		reply, err := call(ctx, to, brief)
		if errors.Is(err, transport.ErrBusy) && !brief {
			// A peer that is short of upload can still count towards the quorum.
			if g.refusals.Add(1); role == wire.AsReplica && !to.Repeat {
				g.refusers.Store(to.ID, nil)
				reply, err = call(ctx, to, true)
			}
		}
		// Checking the pages of dozens of shards after the deadline would make the answer late.
		if err = cmp.Or(err, ctx.Err()); err != nil || !reply.Serving {
			return reply, err
		}
		page := &reply.Body
		if time.Duration(page.AgeMS)*time.Millisecond > MaxAge {
			return wire.Reply[wire.Page]{}, errStale
		}
		if err := g.pool.take(page, g.read.Low, g.read.High, g.read.Doubted...); err != nil {
			if !errors.Is(err, posting.ErrFuture) {
				g.Overlay.Distrust(to.ID)
			}
			return wire.Reply[wire.Page]{}, err
		}
		page.Handovers = slices.DeleteFunc(page.Handovers, func(h shard.Handover) bool { return role != wire.AsReplica || !g.read.Shard.Allows(h) })
		return reply, nil
	}
}

// pageBytes is the likely size of a page of records.
func (g *gather) pageBytes() int {
	if n := len(g.read.Doubted); n > 0 {
		return max(200+n*RecordBytes, fewMatchesBytes) // so few may all be long
	}
	return 200 + int(g.read.Limit)*RecordBytes
}

// dueUpTo returns the greatest order that a due post or tombstone can have.
func (g *gather) dueUpTo() uint64 {
	if g.read.Shard.Content() != shard.Posts {
		return math.MaxUint64 - 1
	}
	return posting.OrderAt(g.Verifier.Now().Add(-NotYetDue))
}

// askForRecords asks for their pages in full the likeliest of the peers whose references are unresolved.
// It reports whether it asked any.
func (g *gather) askForRecords() bool {
	if time.Since(g.askedForRecords) < g.Endpoint.TypicalRTT() && g.round.Waiting() {
		return false
	}
	unresolved := without(g.ranked(slices.Concat(g.round.Answers(), g.round.Relayed())), func(p rankedPage) bool {
		return p.resolved || g.matchesAbove(p.floor) >= g.wanted
	})
	slices.SortStableFunc(unresolved, func(a, b rankedPage) int {
		return cmp.Or(prefer(!g.refused(a.From), !g.refused(b.From)), b.floor.Compare(a.floor), cmp.Compare(a.At.Sub(a.Asked), b.At.Sub(b.Asked)))
	})
	// These have just answered, so at first one will do.
	asked, wanted := 0, fullPages
	if g.askedForRecords.IsZero() && !g.hurried && g.refusals.Load() == 0 {
		wanted = 1
	}
	for _, p := range unresolved {
		if asked < wanted && g.round.AgainOnce(p.Answer) {
			asked++
		}
	}
	if asked > 0 {
		g.askedForRecords = time.Now()
		g.round.WakeAt(g.askedForRecords.Add(g.Endpoint.TypicalRTT()))
	}
	return asked > 0
}

func (g *gather) refused(id transport.ID) bool {
	_, refused := g.refusers.Load(id)
	return refused
}
