package overlay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

const (
	maxParts     = 64
	exchangeTime = 5 * time.Second
	// spreadTime is how long a new record may take to reach every table that should hold it.
	// Until then, it means nothing that a partner lacks it.
	spreadTime = 45 * time.Second
)

var errBadRequest = errors.New("overlay: malformed request")

func (s Span) valid() bool { return s.Parts >= 1 && s.Parts <= maxParts }

// part returns the index of the part in which pos lies.
func (s Span) part(pos ring.Position) int {
	if s.Parts == 1 {
		return 0
	}
	return int(uint64(pos-s.Arc.From-1) / (uint64(s.Arc.To-s.Arc.From-1)/uint64(s.Parts) + 1))
}

// holds reports whether pos lies in one of the wanted parts.
func (s Span) holds(pos ring.Position, wanted uint64) bool {
	return s.Arc.Contains(pos) && wanted>>s.part(pos)&1 == 1
}

// sums adds up the hashes of the live records in each part of a span, and in all of it.
func (t *table) sums(s Span) (parts []uint16, total uint32) {
	parts = make([]uint16, s.Parts)
	for e := range t.within(s.Arc) {
		hash := uint32(e.hash(s))
		parts[s.part(e.pos)] += uint16(hash)
		total += hash
	}
	return parts, total
}

// hasEvictedAnother reports whether the sender has evicted a member, but under another record.
func (req *Exchange) hasEvictedAnother(t tag) bool {
	return slices.ContainsFunc(req.Evicted, func(gone uint32) bool { return tag(gone) != t && tag(gone).key() == t.key() })
}

// difference fills in the facts that the sender of req lacks, and the tags that we do.
func (t *table) difference(from peerid.ID, req Exchange, rep *ExchangeReply) {
	span := req.Span
	matched, keys := make(map[tag]bool, len(req.Have)), make(map[tag]bool, len(req.Have))
	for _, have := range req.Have {
		matched[tag(have)], keys[tag(have).key()] = false, true
	}
	var lacking []*entry
	for e := range t.within(req.Span.Arc) {
		if !req.Span.holds(e.pos, req.Wanted) {
			continue
		}
		if _, ok := matched[e.tag(span)]; ok {
			matched[e.tag(span)] = true
		} else if !req.Outward || distance(t.center, e.pos) < distance(req.Center, e.pos) ||
			t.rank(req.Center, e.pos) < nearRanks || req.hasEvictedAnother(e.tag(span)) {
			lacking = append(lacking, e)
		}
	}
	for id, e := range t.gone {
		if asked := req.Span.holds(e.pos, req.Wanted) && keys[e.tag(span).key()]; id != from && !asked {
			continue
		}
		if !e.hearsay && (id == from || t.rank(req.Center, e.pos) < distantRanks) {
			lacking = append(lacking, e)
		} else if _, same := matched[e.tag(span)]; same {
			rep.Absent = append(rep.Absent, uint32(e.tag(span)))
		}
	}
	slices.SortFunc(lacking, func(a, b *entry) int {
		return cmp.Compare(distance(req.Center, a.pos), distance(req.Center, b.pos))
	})
	room := min(int(req.Limit), maxFacts)
	for _, e := range lacking {
		if rep.More = room <= 0; rep.More {
			break
		}
		rep.Facts = append(rep.Facts, e.fact(t.gone[e.Peer.ID] == e))
		room -= 1 + len(e.votes)/2
	}
	for _, have := range req.Have {
		if !matched[tag(have)] {
			rep.Unknown = append(rep.Unknown, have)
		}
	}
}

func (o *Overlay) serveDigest(ctx context.Context, from peerid.Peer, req Digest) (rep DigestReply, _ error) {
	compares := req.Span != Span{} || req.Ballot == nil
	if compares && !req.Span.valid() {
		return rep, errBadRequest
	}
	if req.Ballot != nil {
		o.vote(ctx, from, req.Ballot, &rep)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if rep.Status, rep.Observed = o.status(), from.Addr; !compares {
		return rep, nil
	}
	if parts, total := o.table.sums(req.Span); total != req.Sum {
		rep.Sums = parts
	}
	return rep, nil
}

func (o *Overlay) serveExchange(ctx context.Context, from peerid.Peer, req Exchange) (ExchangeReply, error) {
	if !req.Span.valid() || len(req.Have) > maxLive || len(req.Evicted) > maxFacts {
		return ExchangeReply{}, errBadRequest
	}
	o.absorbPushed(ctx, from, req.Facts)
	o.mu.Lock()
	defer o.mu.Unlock()
	rep := ExchangeReply{Status: o.status(), Arc: o.table.arc(), Observed: from.Addr}
	if req.Limit <= nearFacts && o.ep.PressedForUpkeep() {
		// A seed has many askers at once. Their nearest neighbours can tell them the rest.
		req.Limit = min(req.Limit, 2)
	}
	if o.reach.verdict.stores() {
		o.table.difference(from.ID, req, &rep)
	}
	if req.Watch {
		o.watch(ctx, from)
	}
	return rep, nil
}

// fetch says what an exchange is for.
type fetch struct {
	span   Span
	wanted uint64
	limit  uint8 // facts a page
	pages  int
	near   bool // a merge of near views: introduce ourselves, and send back what the partner lacks
	widen  bool // take facts beyond the table's arc
}

// outcome is what an exchange showed about the partner.
type outcome struct {
	status   Status
	arc      ring.Arc
	complete bool // it has nothing more that we lack
	lacksUs  bool // it holds no live record of this peer
}

// knows reports whether the partner's table can be relied on at pos.
func (out outcome) knows(pos ring.Position) bool {
	return out.status.Standing != standing.CutOff && out.arc.Contains(pos)
}

// exchange fetches the facts that we lack from a partner.
func (o *Overlay) exchange(ctx context.Context, p peerid.Peer, f fetch) (out outcome, err error) {
	var also *ring.Arc
	if f.widen {
		also = &f.span.Arc
	}
	var seen []uint32 // sent on earlier pages, whether or not we took them
	for range f.pages {
		req := o.exchangeRequest(f, seen)
		rep, err := ask(ctx, o.router, ExchangeMethod, p, req, exchangeTime)
		if err != nil {
			return out, err
		}
		rep.Facts = rep.Facts[:min(len(rep.Facts), maxFacts)]
		o.absorb(p, rep.Facts, delivery{also: also})
		out = outcome{status: rep.Status, arc: rep.Arc, complete: !rep.More}
		o.compare(p, f, req, rep, &out)
		if out.complete {
			break
		}
		for _, fact := range rep.Facts {
			if !fact.Evicted {
				seen = append(seen, uint32(fact.Record.tag(f.span)))
			}
		}
	}
	return out, nil
}

func (o *Overlay) exchangeRequest(f fetch, seen []uint32) Exchange {
	o.mu.Lock()
	defer o.mu.Unlock()
	req := Exchange{Span: f.span, Wanted: f.wanted, Have: slices.Clone(seen), Center: o.self.Pos, Limit: f.limit, Outward: !f.widen}
	have := func(e *entry) {
		if f.span.holds(e.pos, f.wanted) {
			req.Have = append(req.Have, uint32(e.tag(f.span)))
		}
	}
	for e := range o.table.within(f.span.Arc) {
		have(e)
	}
	for _, c := range o.pending {
		have(c.entry)
	}
	for _, e := range o.table.gone {
		if !f.near && !f.span.Distant && f.span.holds(e.pos, f.wanted) {
			req.Evicted = append(req.Evicted, uint32(e.tag(f.span)))
		}
	}
	slices.Sort(req.Evicted)
	req.Evicted = req.Evicted[:min(len(req.Evicted), maxFacts)]
	slices.Sort(req.Have)
	req.Have = slices.Compact(req.Have)
	req.Watch = f.near && !o.own.member
	// After a lapse the record stays unsent: a peer that has forgotten its eviction would take it.
	if f.near && o.own.member && o.level() != standing.CutOff {
		req.Facts = []Fact{{Record: o.own.record}}
	}
	return req
}

// compare deals with what the partner lacks.
func (o *Overlay) compare(p peerid.Peer, f fetch, req Exchange, rep ExchangeReply, out *outcome) {
	span := f.span
	unknown, theirs := map[tag]bool{}, map[peerid.ID]bool{}
	for _, t := range rep.Unknown {
		unknown[tag(t)] = true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.observe(p, rep.Observed)
	if f.near && rep.Status.Member {
		o.noteMerge(p.ID)
	}

	var lacking []Fact
	for _, fact := range rep.Facts {
		r := fact.Record
		if fact.Evicted {
			continue
		}
		theirs[r.Peer.ID] = true
		switch {
		case r.Peer.ID == o.id && !o.own.member && f.near:
			// We answer its polls, so it would go on naming us in sets that we do not take part in.
			lacking = append(lacking, o.resignation())
		case o.buried(r) && (!o.wasSplit() || r.Peer.ID == p.ID): // the other side would not count our votes
			lacking = append(lacking, o.table.gone[r.Peer.ID].fact(true))
		}
	}
	for _, e := range slices.Collect(o.table.within(f.span.Arc)) {
		if _, asked := slices.BinarySearch(req.Have, uint32(e.tag(span))); !asked {
			continue
		}
		lacks := unknown[e.tag(span)]
		if e.Peer.ID == o.id {
			out.lacksUs = lacks && !theirs[o.id]
			continue
		}
		if lacks && f.near && len(lacking) < 2*nearRanks {
			lacking = append(lacking, e.fact(false))
		}
		if out.complete && out.knows(e.pos) {
			o.witness(e, p, !lacks || theirs[e.Peer.ID])
		}
	}
	if f.near {
		o.tell(p, lacking)
	}
	if absent := o.absentees(f.span, rep.Absent); len(absent) > 0 {
		o.tasks.TryGo(func() { o.checkChanges(absent) })
	}
}

// witness notes whether a partner holds an entry. One that two successive partners lack has an
// eviction that we missed, or was never real. A near one must fail our own probes too.
func (o *Overlay) witness(e *entry, partner peerid.Peer, holds bool) {
	if holds && e.lackedBy == 0 {
		return
	}
	if !o.isNear(e.pos) && distance(o.cfg.Rules.Position(partner), e.pos) > distance(o.self.Pos, e.pos) {
		return // it knows no better than we do
	}
	if holds || o.clock.Elapsed()-e.since < spreadTime {
		e.lackedBy, e.disowned = 0, false
		return
	}
	e.disowned = e.disowned || e.lackedBy != 0 && e.lackedBy != prefix(partner.ID)
	e.lackedBy = prefix(partner.ID)
	switch {
	case !e.disowned:
	case o.isNear(e.pos):
		o.suspect(e)
	default:
		o.table.remove(e.Peer.ID, e.pos)
		o.tableChangedAt(e)
	}
}
