package search

import (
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
	// maxAge is the oldest that a page may be, so that it holds every post saved 10 s before.
	maxAge = 9500 * time.Millisecond
	// notYetDue is the span before now in which no post can have been saved, or deleted, 10 s ago:
	// what is left of the 10 s after the slack that clocks are allowed.
	notYetDue = 5 * time.Second
	// recordBytes and refBytes size the padding that earns a page in one round trip.
	recordBytes, refBytes = 270, 17
	maxPadded             = 6800
	// fewMatchesBytes is what one datagram earns, and enough for most queries of three words.
	fewMatchesBytes = 2200
	// maxLoneHandovers is the most shards that are read on the word of less than a quorum.
	maxLoneHandovers = 4
	extraRefs        = 10
	maxLimit         = 120
	// fullPages is the number of peers that are asked for records at first.
	fullPages = 2
)

var errStale = errors.New("the page is too old")

// gathered is the merged page of a quorum. Its records are in the pool.
type gathered struct {
	// ok says that a quorum answered, usable that its page gets somewhere, and good that waiting for more would gain nothing.
	ok, usable, good bool
	doubtful         bool
	floor            posting.ID
	handovers        []shard.Handover
	marks            []wire.Mark
	responders       []transport.ID
	scanned          int
	asOf             time.Time
}

// gather reads one page of one shard from a quorum of its replicas or relays.
type gather struct {
	*scan
	read  wire.Read
	first bool
	// wanted is the number of results that make the page a full one.
	wanted  int
	padded  bool
	crowded bool
	turn    int

	round *quorum.Round[wire.Page]
	relayPlan
	// refusals counts the times that a peer was too busy to send records, and refusers are those that sent references instead.
	refusals        atomic.Int32
	refusers        sync.Map
	askedForRecords time.Time
}

func (s *scan) newGather(src *source, low posting.ID, found, width int) *gather {
	wanted := min(s.want, maxLimit-s.slack)
	if src.shard.LaneBits > 0 && 1<<src.shard.LaneBits <= fewLanes && found == 0 {
		wanted = (wanted + 1) / 2 // the few lanes share the page between them
	}
	var extra uint8
	if src.first && s.relays && !s.relaying {
		extra = extraRefs
	}
	return &gather{
		crowded: s.crowded || src.shard.LaneBits > 0,
		scan:    s, first: src.first, wanted: wanted, padded: width <= fewLanes, turn: s.Rand.IntN(ring.Replicas),
		read: wire.Read{
			Shard: src.shard, Filter: s.pool.matcher.Filter, Low: low, High: src.high,
			Limit: uint8(wanted + s.slack), Extra: extra, Proofs: s.proofs, Relaying: s.relaying, Have: s.have[:min(len(s.have), 2*wanted)],
		},
	}
}

func (g *gather) run(ctx context.Context) gathered {
	routes := g.routes
	if !g.first || routes == nil {
		routes = g.Overlay.Route(ctx, g.read.Shard.Position(), overlay.RouteOptions{Class: transport.Search})
	}
	g.round = quorum.Start(ctx, g.Client, routes, g.asker(wire.ReadMethod, 0, g.sendsRecords))
	defer g.round.Close()
	g.round.Standbys = true
	if g.first && g.relays {
		g.round.Divert = g.divert
		g.forward()
	}
	var quorate time.Time
	for g.round.Next() {
		if got := g.beyondDoubt(); got.ok {
			return got
		}
		got, unresolved := g.merge()
		if got.ok && quorate.IsZero() {
			quorate = time.Now()
		}
		// A quorum whose pages fall short first waits for the others, then asks for the records
		// that it has only references to, and at last makes do.
		askAt, settleAt := quorate.Add(g.Endpoint.TypicalRTT()/2), quorate.Add(g.Endpoint.TypicalRTT()*5/2)
		overdue := func(t time.Time) bool { return !time.Now().Before(t) || !g.round.Waiting() }
		switch {
		case !got.ok:
			g.hedgeRelays()
		case got.good:
			return got
		case !overdue(askAt) && g.refusals.Load() < fullPages:
			g.round.WakeAt(askAt)
		case g.askForRecords(unresolved) || !overdue(settleAt):
			g.round.WakeAt(time.Now().Add(g.Endpoint.TypicalRTT() / 2))
		case got.usable:
			return got
		}
	}
	var heard gathered
	for _, a := range g.round.Answers() {
		heard.responders = append(heard.responders, a.From)
	}
	return heard
}

// sendsRecords reports whether a replica is one of those asked for records. The others send
// references, which show if those left any out. Replicas are always asked in one order, so they take turns.
func (g *gather) sendsRecords(to quorum.Target) bool {
	if to.Nth >= ring.Replicas {
		return to.Nth == ring.Replicas && !g.crowded
	}
	place := (to.Nth + g.turn) % ring.Replicas
	return place == 0 || place < fullPages && !g.relaying && !g.crowded
}

// asker returns the request to replicas, or to one tier of relays.
func (g *gather) asker(method transport.Method[wire.Request[wire.Read], wire.Reply[wire.Page]], tier uint8, full func(quorum.Target) bool) quorum.Ask[wire.Page] {
	call := func(ctx context.Context, to quorum.Target, brief bool) (wire.Reply[wire.Page], error) {
		method, read := method, g.read
		if read.Tier, read.Brief = tier, brief; brief {
			read.Have, method.ReplyBytes = nil, 200+int(read.Limit+read.Extra)*refBytes
		} else if g.padded {
			method.ReplyBytes = min(200+int(read.Limit)*recordBytes, maxPadded)
			if len(g.pool.matcher.Terms()) > 2 {
				method.ReplyBytes = min(method.ReplyBytes, fewMatchesBytes)
			}
		}
		return method.Call(ctx, g.Endpoint, to.Peer, wire.Request[wire.Read]{Named: to.Named, Body: read})
	}
	return func(ctx context.Context, to quorum.Target) (wire.Reply[wire.Page], error) {
		brief := !to.Repeat && !full(to)
		reply, err := call(ctx, to, brief)
		if errors.Is(err, transport.ErrBusy) && !brief {
			// A peer that is short of upload can still count towards the quorum.
			if g.refusals.Add(1); tier == 0 && !to.Repeat {
				g.refusers.Store(to.ID, nil)
				reply, err = call(ctx, to, true)
			}
		}
		if err != nil || !reply.Serving {
			return reply, err
		}
		page := &reply.Body
		if time.Duration(page.AgeMS)*time.Millisecond > maxAge {
			return wire.Reply[wire.Page]{}, errStale
		}
		if err := g.pool.take(page); err != nil {
			if !errors.Is(err, posting.ErrFuture) {
				g.Overlay.Distrust(to.ID)
			}
			return wire.Reply[wire.Page]{}, err
		}
		page.Handovers = slices.DeleteFunc(page.Handovers, func(h shard.Handover) bool { return tier > 0 || !g.read.Shard.Allows(h) })
		return reply, nil
	}
}

// dueUpTo returns the greatest order that a due post or tombstone can have.
func (g *gather) dueUpTo() uint64 {
	if g.read.Shard.Content() != shard.Posts {
		return math.MaxUint64 - 1
	}
	return posting.OrderAt(g.Verifier.Now().Add(-notYetDue))
}

type rankedPage struct {
	quorum.Answer[wire.Page]
	floor posting.ID
}

// askForRecords asks up to two of the peers whose references are unresolved for their pages in full.
func (g *gather) askForRecords(unresolved []transport.ID) bool {
	if time.Since(g.askedForRecords) < g.Endpoint.TypicalRTT() && g.round.Waiting() {
		return false
	}
	if willing := slices.DeleteFunc(slices.Clone(unresolved), g.refused); len(willing) > 0 && g.askedForRecords.IsZero() {
		unresolved = willing
	}
	asked := 0
	if !g.round.AgainOnce(func(a quorum.Answer[wire.Page]) bool {
		wanted := asked < fullPages && slices.Contains(unresolved, a.From)
		if wanted {
			asked++
		}
		return wanted
	}) {
		return false
	}
	g.askedForRecords = time.Now()
	return true
}

func (g *gather) refused(id transport.ID) bool {
	_, refused := g.refusers.Load(id)
	return refused
}

// merge combines the answers so far, and lists the peers that refer to records that we lack.
func (g *gather) merge() (got gathered, unresolved []transport.ID) {
	answers, needs := g.round.Answers(), g.round.Needs()
	if len(answers) < needs {
		return got, nil
	}
	var pages []rankedPage
	for _, a := range answers {
		floor, resolved := g.pool.floorOf(&a.Body, g.dueUpTo())
		pages = append(pages, rankedPage{a, higher(floor, g.read.Low)})
		if !resolved {
			unresolved = append(unresolved, a.From)
		}
	}
	// The quorum is the pages that reach furthest, without those in doubt if that can be done.
	got.doubtful = quorum.Count(pages, func(p rankedPage) bool { return !p.Body.Partial }) < needs
	if !got.doubtful {
		pages = slices.DeleteFunc(pages, func(p rankedPage) bool { return p.Body.Partial })
	}
	slices.SortStableFunc(pages, func(a, b rankedPage) int { return a.floor.Compare(b.floor) })
	got.ok, got.floor, got.asOf, got.scanned = true, pages[needs-1].floor, time.Now(), math.MaxInt32
	for _, p := range pages[:needs] {
		got.asOf = earlier(got.asOf, p.At.Add(-time.Duration(p.Body.AgeMS)*time.Millisecond))
		got.scanned = min(got.scanned, int(p.Body.Scanned))
	}
	for _, a := range answers {
		got.marks = append(got.marks, a.Body.Marks...)
	}
	got.responders = respondersOf(answers)
	var lone int
	got.handovers, lone = g.handoversOf(pages, got.floor, needs)

	// A page that is not full can afford to wait for even the newest post, which may be the reader's own.
	full := got.floor == g.read.Low && len(unresolved) == 0 || quorum.Count(g.pool.versions(got.floor, func(v version) bool { return g.pool.matcher.Match(v.Record) }),
		func(r *posting.Record) bool {
			return r.ID.Compare(g.read.High) <= 0 && g.read.Shard.Holds(r.ID.Order())
		}) >= g.wanted
	progress := got.floor.Compare(g.read.High) <= 0
	got.usable, got.good = progress && lone <= maxLoneHandovers, full && progress && lone == 0 && !got.doubtful
	return got, unresolved
}

// handoversOf returns the hand-overs to follow, and the number of shards behind those that no quorum shows. Nobody
// relies on a hand-over before every replica with a lease has it, so one that a quorum lacks is left.
func (g *gather) handoversOf(pages []rankedPage, floor posting.ID, needs int) (follow []shard.Handover, lone int) {
	shown := map[shard.Handover]int{}
	for _, p := range pages {
		onPage := map[shard.Handover]bool{}
		for _, h := range p.Body.Handovers {
			if !onPage[h] && h.Range.Overlaps(floor.Order(), g.read.High.Order()) {
				onPage[h] = true
				shown[h]++
			}
		}
	}
	for h, n := range shown {
		reach := posting.FirstAt(h.Range.Last())
		lacking := quorum.Count(pages, func(p rankedPage) bool {
			return n < len(pages) && !p.Relay && !p.Body.Partial && p.Body.Floor.Order() <= reach.Order() && !slices.Contains(p.Body.Handovers, h)
		})
		if lacking < needs {
			follow = append(follow, h)
			if n < needs {
				lone += 1 << h.LaneBits
			}
		}
	}
	return follow, lone
}

// respondersOf lists the replicas behind some answers.
func respondersOf(answers []quorum.Answer[wire.Page]) (ids []transport.ID) {
	for _, a := range answers {
		behind := []transport.ID{a.From}
		if a.Relay {
			behind = a.Body.Responders
		}
		for _, id := range behind {
			if len(ids) < ring.Replicas && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
