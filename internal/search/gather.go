package search

import (
	"context"
	"errors"
	"math"
	"slices"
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
	// maxLoneHandovers is the most that are followed on the word of less than a quorum.
	maxLoneHandovers = 4
	maxLimit         = 120
	// secondFull comes from the second route, when relays are asked.
	secondFull = ring.Quorum
	// maxRelaysAsked is how many are asked before any proves slow.
	maxRelaysAsked = 6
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
	wanted int
	padded bool

	round *quorum.Round[wire.Page]
	// spare are relays that were recommended and not yet asked.
	spare           []recommendation
	relaysAsked     int
	askedForRecords time.Time
}

type recommendation struct {
	relay   transport.Peer
	sponsor transport.ID
	tier    uint8
}

func (s *scan) newGather(src *source, low posting.ID, found, width int) *gather {
	wanted := min(s.want, maxLimit-s.slack)
	if src.shard.LaneBits > 0 && 1<<src.shard.LaneBits <= fewLanes && found == 0 {
		wanted = (wanted + 1) / 2 // the few lanes share the page between them
	}
	return &gather{
		scan: s, first: src.first, wanted: wanted, padded: width <= fewLanes,
		read: wire.Read{
			Shard: src.shard, Filter: s.pool.matcher.Filter, Low: low, High: src.high,
			Limit: uint8(wanted + s.slack), Proofs: s.proofs, Have: s.have[:min(len(s.have), 2*wanted)],
		},
	}
}

func (g *gather) run(ctx context.Context) gathered {
	routes := g.routes
	if !g.first || routes == nil {
		routes = g.Overlay.Route(ctx, g.read.Shard.Position(), overlay.RouteOptions{Class: transport.Search})
	}
	g.round = quorum.Start(ctx, g.Client, routes, g.asker(wire.ReadMethod, 0))
	defer g.round.Close()
	if g.first && g.relays {
		g.round.Divert = g.divert
	}
	var hedge, quorate time.Time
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
		case got.ok && got.good:
			return got
		case got.ok && !overdue(askAt) && !g.round.Busy:
			g.round.WakeAt(askAt)
		case got.ok && (g.askForRecords(unresolved) || !overdue(settleAt)):
			g.round.WakeAt(settleAt)
		case got.ok && got.usable:
			return got
		case got.ok:
		case g.relaysAsked > 0 && hedge.IsZero():
			hedge = time.Now().Add(g.Endpoint.TypicalRTT() * 3 / 2)
			g.round.WakeAt(hedge)
		case !hedge.IsZero() && !time.Now().Before(hedge):
			g.askRelays(2)
		case g.round.Busy && g.first && g.relays && g.relaysAsked == 0:
			// Those who route by their own table get no advice, and hear of the heat from the replicas.
			g.recommend(g.Endpoint.ID(), g.relaysFor(g.read.Shard.Home, queryOf(&g.read), 2, 0), 2)
			g.askRelays(ring.Quorum)
		}
	}
	var heard gathered
	for _, a := range g.round.Answers() {
		heard.responders = append(heard.responders, a.From)
	}
	return heard
}

// asker returns the request to replicas or to one tier of relays. Two of the first asked send
// records. The others send references, which show if those left any out.
func (g *gather) asker(method transport.Method[wire.Request[wire.Read], wire.Reply[wire.Page]], tier uint8) quorum.Ask[wire.Page] {
	return func(ctx context.Context, to quorum.Target) (wire.Reply[wire.Page], error) {
		method, read := method, g.read
		read.Tier = tier
		read.Brief = !to.Repeat && to.Nth < maxRelaysAsked && to.Nth != 0 && to.Nth != secondFull
		if read.Brief {
			read.Have = nil
			method.ReplyBytes = 200 + int(read.Limit)*refBytes
		} else if g.padded {
			method.ReplyBytes = min(200+int(read.Limit)*recordBytes, maxPadded)
			if len(g.pool.matcher.Terms()) > 2 {
				method.ReplyBytes = min(method.ReplyBytes, fewMatchesBytes)
			}
		}
		reply, err := method.Call(ctx, g.Endpoint, to.Peer, wire.Request[wire.Read]{Named: to.Named, Body: read})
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
		page.Handovers = slices.DeleteFunc(page.Handovers, func(h shard.Handover) bool { return tier > 0 || !read.Shard.Allows(h) })
		return reply, nil
	}
}

// divert asks the relays that a route recommends instead of its replicas. A quorum of relays needs
// more than one sponsor, so every route gets its share.
func (g *gather) divert(route overlay.Route) bool {
	advice := wire.DecodeNote[wire.Advice](route.Note)
	if len(advice.Relays) == 0 || advice.Tier == 0 {
		return g.relaysAsked >= ring.Replicas
	}
	g.recommend(route.From.ID, advice.Relays, advice.Tier)
	if g.round.Asked() == g.relaysAsked {
		g.askRelays(min(ring.Quorum, maxRelaysAsked-g.relaysAsked))
	}
	return true
}

func (g *gather) recommend(sponsor transport.ID, relays []transport.Peer, tier uint8) {
	for _, relay := range relays[:min(len(relays), relaysAdvised)] {
		g.spare = append(g.spare, recommendation{relay, sponsor, tier})
	}
}

// askRelays asks up to n more relays, the latest recommended first.
func (g *gather) askRelays(n int) {
	for goal := g.round.Asked() + n; g.round.Asked() < goal && len(g.spare) > 0; {
		next := g.spare[len(g.spare)-1]
		g.spare = g.spare[:len(g.spare)-1]
		before := g.round.Asked()
		g.round.AskRelay(next.relay, next.sponsor, g.asker(wire.RelayMethod, next.tier))
		g.relaysAsked += g.round.Asked() - before
	}
}

// dueUpTo returns the greatest order that a due post or tombstone can have.
func (g *gather) dueUpTo() uint64 {
	if g.read.Shard.Content() != shard.Posts {
		return math.MaxUint64 - 1
	}
	return posting.OrderAt(g.Verifier.Now().Add(-notYetDue))
}

// beyondDoubt accepts a relay's page that is filled by posts too new for anything among them to be
// due. It proves itself, so the hottest searches wait for the fastest relay and not for a quorum.
func (g *gather) beyondDoubt() gathered {
	if g.relaysAsked == 0 {
		return gathered{}
	}
	heard := g.round.Heard()
	i := slices.IndexFunc(heard, func(a quorum.Answer[wire.Page]) bool { return a.Relay && len(a.Body.Records) > 0 })
	newest := g.pool.results(posting.FirstAt(g.dueUpTo() + 1))
	if i < 0 || len(newest) < g.want {
		return gathered{}
	}
	floor := newest[g.want-1].ID
	age := g.Verifier.Now().Sub(floor.Time()) + posting.ClockSlack + time.Second
	return gathered{ok: true, floor: floor, responders: respondersOf(heard[i : i+1]), asOf: time.Now().Add(-age)}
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
	asked := 0
	if !g.round.AgainOnce(func(a quorum.Answer[wire.Page]) bool {
		wanted := asked < 2 && slices.Contains(unresolved, a.From)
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

	full := got.floor == g.read.Low || quorum.Count(g.pool.versions(got.floor, func(v version) bool { return g.pool.matcher.Match(v.Record) }),
		func(r *posting.Record) bool {
			return r.ID.Compare(g.read.High) <= 0 && g.read.Shard.Holds(r.ID.Order())
		}) >= g.wanted
	progress := got.floor.Compare(g.read.High) <= 0
	got.usable, got.good = progress && lone <= maxLoneHandovers, full && progress && lone == 0 && !got.doubtful
	return got, unresolved
}

// handoversOf returns the hand-overs to follow, and how many of those no quorum shows. Nobody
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
				lone++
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
