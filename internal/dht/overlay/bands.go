package overlay

import (
	"context"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

const (
	// bandGrowth is how much farther each band reaches than the one before.
	bandGrowth = 4
	// partSize is the number of records that a part of a digest should hold.
	partSize = 8
	// pullPages bounds a pull; what is left waits for the next round.
	pullPages = 4
	// widenPages is enough to fetch one side of the largest table.
	widenPages = maxLive / 2 / maxFacts
	widenTries = 4
	// sparePartners is how many others a pull tries, one by one, if its partner is silent.
	sparePartners = 3
)

// band is a part of the table and the partner with whom it is compared this round.
type band struct {
	span    Span
	partner peerid.Peer
	spares  []peerid.Peer
	near    bool
	side    direction
}

// bands cuts each side of the table at ranks 16, 64, 256 and so on. A partner inside a band is
// nearer to its members than we are, so it has heard of their changes sooner.
func (o *Overlay) bands() []band {
	var bands []band
	for _, d := range [...]direction{behind, ahead} {
		reach := o.table.reach[d]
		var side []*entry
		for e := range o.table.from(o.self.Pos, d) {
			if d.to(o.self.Pos, e.pos) > reach {
				break
			}
			side = append(side, e)
		}
		inner := uint64(0)
		for first, last := 0, nearRanks; inner < reach; first, last = last, last*bandGrowth {
			outer := reach
			if len(side) > last+last/2 {
				outer = d.to(o.self.Pos, side[last].pos)
			} else {
				last = len(side)
			}
			partners := side[first:last]
			if len(partners) == 0 {
				partners = o.table.around(o.self.Pos, 1) // this side is empty, as far as we know
			}
			if len(partners) > 0 {
				parts := min(len(partners)/partSize+1, maxParts)
				span := Span{Arc: d.arc(o.self.Pos, inner, outer), Parts: uint8(parts), Salt: o.rng.Uint32()}
				span.Distant = first >= distantRanks
				// Records flow only outwards, and only partners within twice the first rank are
				// nearer than we are to the whole band. The others are fresher about its far end.
				if first > 0 && o.rng.IntN(2) == 0 {
					partners = partners[:min(len(partners), first*3/4)]
				}
				partner := partners[o.rng.IntN(len(partners))].Peer
				bands = append(bands, band{span, partner, o.spares(partners, partner), first == 0, d})
			}
			inner = outer
		}
	}
	return bands
}

// spares draws the members that stand in for a silent partner. A band that has missed many
// evictions is mostly dead, so without them it would be the slowest to be put right.
func (o *Overlay) spares(members []*entry, partner peerid.Peer) (spares []peerid.Peer) {
	others := slices.DeleteFunc(slices.Clone(members), func(e *entry) bool { return e.Peer == partner || o.suspected(e.Peer.ID) })
	for _, e := range pick(o.rng, others, sparePartners) {
		spares = append(spares, e.Peer)
	}
	return spares
}

// digest asks a band's partner whether it agrees with us, and fetches the difference in the
// background if it does not. Only the first partner gets the ballot, so a census stays fair.
func (o *Overlay) digest(b band, ballot *Ballot) (DigestReply, error) {
	o.mu.Lock()
	ours, total := o.table.sums(b.span)
	o.mu.Unlock()
	rep, err := ask(o.ctx, o.router, DigestMethod, b.partner, Digest{Span: b.span, Sum: total, Ballot: ballot}, 2*o.patience())
	if !answered(err) && len(b.spares) > 0 {
		next := band{b.span, b.spares[0], b.spares[1:], b.near, b.side}
		o.tasks.TryGo(func() { _, _ = o.digest(next, nil) })
	}
	if err != nil || len(rep.Sums) != len(ours) || rep.Status.Standing == standing.CutOff || o.Distrusted(b.partner.ID) {
		return rep, err
	}
	var differing uint64
	for i, sum := range ours {
		if rep.Sums[i] != sum {
			differing |= 1 << i
		}
	}
	o.tasks.TryGo(func() { o.pull(b, differing, rep.Sums) })
	return rep, nil
}

// pull follows up the parts of a band whose sums differ from its partner's.
func (o *Overlay) pull(b band, differing uint64, theirs []uint16) {
	f := fetch{span: b.span, wanted: differing, limit: maxFacts, pages: pullPages, near: b.near}
	o.mu.Lock()
	if !b.near {
		found, unexplained := o.table.changes(b.span, differing, theirs)
		if b.span.Distant {
			f.wanted = unexplained
		} else { // bands shift, and no record undoes what was taken on hearsay while the member was distant
			found = slices.DeleteFunc(found, func(c change) bool { return !c.back })
		}
		if doubtful := o.followNaps(b.partner, b.span, found); len(doubtful) > 0 {
			o.tasks.TryGo(func() { o.checkChanges(doubtful) })
		}
	}
	// The parts that agree show that the partner holds their entries.
	for e := range o.table.within(b.span.Arc) {
		if e.lackedBy != 0 && !b.span.holds(e.pos, f.wanted) {
			o.witness(e, b.partner, true)
		}
	}
	o.mu.Unlock()
	if f.wanted == 0 {
		return
	}
	if out, err := o.exchange(o.ctx, b.partner, f); err == nil { // or the next round makes up for it
		o.pullBeyond(b, out.arc)
	}
}

// pullBeyond goes on with the part of a band that lies beyond its partner's table. A table
// that is much wider than its members' would otherwise learn of its far end only by chance.
func (o *Overlay) pullBeyond(b band, covered ring.Arc) {
	rest := ring.Arc{From: covered.To, To: b.span.Arc.To}
	if b.side == behind {
		rest = ring.Arc{From: b.span.Arc.From, To: covered.From}
	}
	if isWhole(covered) || isWhole(rest) || rest.To-rest.From >= b.span.Arc.To-b.span.Arc.From {
		return
	}
	o.mu.Lock()
	members := slices.DeleteFunc(slices.Collect(o.table.within(rest)), func(e *entry) bool { return e.Peer.ID == o.id })
	if len(members) == 0 {
		o.mu.Unlock()
		return
	}
	partner := members[o.rng.IntN(len(members))].Peer
	b.span.Arc, b.span.Salt = rest, o.rng.Uint32()
	b = band{b.span, partner, o.spares(members, partner), false, b.side}
	o.mu.Unlock()
	_, _ = o.digest(b, nil) // the next round makes up for a failure
}

// resize brings the table to the width that the network's size calls for. The first time, that
// loads it.
func (o *Overlay) resize(ctx context.Context) {
	o.mu.Lock()
	t, want := o.table, radius(o.cfg.Rules, o.others.size())
	if t.loaded {
		members, arc := len(t.live), t.arc()
		want = t.fit(o.cfg.Rules)
		t.tidy(o.clock.Elapsed())
		if members != len(t.live) || arc != t.arc() {
			o.tableChanged()
		}
	}
	reach := t.reach
	o.mu.Unlock()
	if enough := want - want/slack(o.cfg.Rules); t.loaded && min(reach[behind], reach[ahead]) >= enough {
		return
	}

	var sides sync.WaitGroup
	for _, d := range [...]direction{behind, ahead} {
		sides.Go(func() {
			for try := 0; try < widenTries && reach[d] < want && ctx.Err() == nil; try++ {
				reach[d] = o.widen(ctx, t, d, reach[d], want)
			}
		})
	}
	sides.Wait()

	o.mu.Lock()
	defer o.mu.Unlock()
	if reach != t.reach && reach[behind] > 0 && reach[ahead] > 0 {
		t.reach, t.loaded = reach, true
		o.tableChanged()
		o.unsaved.arc = true
		o.saveSoon()
	}
}

// widen fetches the members beyond one edge from a peer near it, and returns the new reach.
func (o *Overlay) widen(ctx context.Context, t *table, d direction, reach, want uint64) uint64 {
	edge := d.from(t.center, reach)
	o.mu.Lock()
	partners := slices.DeleteFunc(t.around(edge, 3), func(e *entry) bool {
		return e.Peer.ID == o.id || o.distrusted(e.Peer.ID) || distance(e.pos, edge) > want
	})
	partners = pick(o.rng, partners, 2)
	if len(partners) == 2 && slices.Contains(o.others.seeds, partners[0].Peer) {
		partners = partners[1:] // a seed has enough to do
	}
	span := Span{Arc: d.arc(t.center, reach, want), Parts: 1, Salt: o.rng.Uint32()}
	o.mu.Unlock()
	if len(partners) == 0 {
		return reach
	}
	partner := partners[0].Peer
	if _, err := o.ping(ctx, partner, o.grace()); err != nil {
		return reach // much cheaper than waiting out a fetch
	}
	out, err := o.exchange(ctx, partner, fetch{span: span, wanted: 1, limit: maxFacts, pages: widenPages, widen: true})
	if err != nil || !out.complete || !out.knows(edge) {
		return reach
	}
	if isWhole(out.arc) {
		return want
	}
	end := [...]ring.Position{behind: out.arc.From, ahead: out.arc.To}[d]
	return reach + min(d.to(edge, end), want-reach)
}
