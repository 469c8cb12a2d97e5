package search

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Nobody relies on a hand-over before every replica with a lease has it. So a reader follows one that a quorum shows,
// and leaves one that five pages lack. Any other is a claim: one honest holder beside four liars looks like one
// inventor beside four honest holders. But children with no record can be left, whoever is right, so the reader
// looks there. It tries a few of a page's claims for all of them, since an inventor can make hundreds.
//
// A true claim is seconded, by another page or by the countersignature that an honest holder keeps. It is tried in all
// of its lanes, and any record bears it out. Any other is tried in its first child, in case that signature is lacking,
// and it takes a post: a child stores those only if its parent leads there, but anybody's tombstones.

// trial is a look into the children of a claim.
type trial struct {
	shard.Handover
	seconded bool
}

// evidence is what a trial has found.
type evidence int

const (
	noRecord evidence = iota
	onlyShadows
	somePost
)

func (t trial) children(parent shard.Shard) []shard.Shard {
	all := parent.Children(t.Handover)
	if t.seconded {
		return all
	}
	return all[:1]
}

// handoversOf returns the hand-overs to follow, and the claims that have yet to be tried.
// Only the given pages can deny one. Any that was heard can show it, since liars can deny a holder its lease.
func (g *gather) handoversOf(pages []rankedPage, floor posting.ID, enough standard) (
	follow []shard.Handover, untried []trial,
) {
	heard := g.Answers()
	claimed, shown := map[shard.Handover]bool{}, g.handoversShown(heard, floor)
	for h, n := range shown {
		lacking := without(pages, func(p rankedPage) bool {
			return g.read.Shard.OrderOf(p.Body.Floor) > h.Range.Last() || slices.Contains(p.Body.Handovers, h)
		})
		// Two replicas and both standbys can lack a true one, and a flagged page rests on any three of those.
		mayBeHidden := len(lacking) == ring.Confirming || len(lacking) < ring.Confirming && !g.read.Admitting
		mayBeHidden = mayBeHidden && g.NeedsToConfirm() == ring.Confirming
		switch denied := len(lacking) > 0 && enough(lacking, len(pages)); {
		case denied && !mayBeHidden:
		case n >= g.Needs():
			follow = append(follow, h)
		default:
			claimed[h] = true
		}
	}
	believed, now := map[shard.Handover]bool{}, posting.OrderAt(g.networkNow())
	for _, p := range heard {
		// A range that has yet to begin holds no due post.
		claims := without(p.Body.Handovers, func(h shard.Handover) bool {
			return !claimed[h] || h.Lanes() > 0 && h.Range.Start > now
		})
		if len(claims) == 0 {
			continue
		}
		borneOut, open := g.judge(p, claims, shown)
		for _, h := range borneOut {
			believed[h] = true
		}
		untried = append(untried, open...)
	}
	return slices.AppendSeq(follow, maps.Keys(believed)), untried
}

// judge returns those of a page's claims that are borne out, and the trials that must end before it is settled.
func (g *gather) judge(p pageAnswer, claims []shard.Handover, shown map[shard.Handover]int) (
	borneOut []shard.Handover, open []trial,
) {
	seconded := g.lanesSeconded(p)
	for _, h := range worthTrying(claims) {
		t := trial{h, shown[h] > 1 || h.Lanes() <= seconded}
		switch found, ended := g.tried[t]; {
		case found == somePost, t.seconded && (found == onlyShadows || g.pool.hasWidth(h)):
			return claims, nil
		case !ended:
			open = append(open, t)
		case found == onlyShadows && h.Lanes() <= 1: // the page may list what those have deleted
			borneOut = append(borneOut, h)
		}
	}
	return borneOut, open
}

// hasWidth reports whether a scan reads those lanes anyway.
func (p *pool) hasWidth(h shard.Handover) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Contains(p.widths, h)
}

// worthTrying returns the widest of the two oldest ranges, and of the newest. Of two true ones in a row, one has
// records: only the last can still be undrained, and an epoch is left empty only after one that was busy.
func worthTrying(claims []shard.Handover) []shard.Handover {
	widestFirst := func(a, b shard.Handover) int { return cmp.Or(byEnd(a, b), b.Lanes()-a.Lanes()) }
	isSame := func(a, b shard.Handover) bool { return a.Range == b.Range }
	ranges := slices.CompactFunc(slices.SortedFunc(slices.Values(claims), widestFirst), isSame)
	return slices.Delete(ranges, min(2, len(ranges)-1), len(ranges)-1)
}

func byEnd(a, b shard.Handover) int { return cmp.Compare(a.Range.Last(), b.Range.Last()) }

// lanesSeconded returns the most lanes that another holder has signed to a page's sender, and -1 if none has signed.
func (g *gather) lanesSeconded(p pageAnswer) int {
	v, verifier := p.Body.Countersignature, g.pool.verifier
	if v == nil || v.By.Signer == p.From {
		return -1
	}
	namesSigner := func(r overlay.Route) bool { return lease.Set(r.Peers).Has(v.By.Signer) }
	if !slices.ContainsFunc(g.Routes(), namesSigner) ||
		!verifier.Signature(v.By.Signer[:], g.read.Shard.SealMessage(verifier.Network, v.Handover), v.By.Signature[:]) {
		return -1
	}
	return v.Handover.Lanes()
}

// tryClaims looks into the children of those that a read is waiting for, unless it has begun to.
// A few lanes are worth that from the fourth page on, and many only once no further page is likely to settle it.
func (s *scan) tryClaims(g *gather, driver *quorum.Driver[wire.Page], begun map[trial]bool) {
	for _, t := range g.untried {
		children := t.children(g.read.Shard)
		isEarly := len(children) > fewLanes || len(g.Answers()) < ring.Confirming
		if begun[t] || isEarly && !g.Late() && g.Waiting() {
			continue
		}
		begun[t] = true
		driver.Meanwhile(func(ctx context.Context) func() {
			found := s.lookInto(ctx, children)
			return func() { g.tried[t] = found }
		})
	}
}

// lookInto takes shards that cannot be read to have a post.
func (s *scan) lookInto(ctx context.Context, in []shard.Shard) evidence {
	look := s.scanOfAll(in[0], shard.Top(), 1)
	look.ration, look.proofs = s.ration, false // no pile of tombstones hides the post, and contacts may start the reads
	switch c := look.coverFrom(context.WithValue(ctx, subscriptionsKey{}, nil), posting.ID{}, shard.Top(), in...); {
	case !c.finished || len(look.pool.results(posting.ID{})) > 0:
		return somePost
	case c.listed || len(c.unmarked) > 0:
		return onlyShadows
	}
	return noRecord
}

// noteLingering ends a read that has no page, and so leads to no child. A post that has yet to be drained may have its
// tombstone in one that any holder or contact has named.
func (g *gather) noteLingering() {
	var named []shard.Handover
	for _, a := range g.Heard() {
		named = append(named, a.Body.Handovers...)
	}
	posts := g.askedBetween(g.read.Low, g.read.High)
	g.pool.mu.Lock()
	defer g.pool.mu.Unlock()
	if g.read.Shard.IsHome() {
		named = append(named, g.pool.widths...)
	}
	for _, r := range posts {
		isNamed := func(h shard.Handover) bool { return h.Range.Contains(g.read.Shard.OrderOf(r.ID)) }
		if slices.Contains(g.received, refOf(r)) && slices.ContainsFunc(named, isNamed) {
			g.pool.lingering[r.ID] = true
		}
	}
}

func (p *pool) lingers(r *posting.Record) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lingering[r.ID]
}

// handoversShown counts the pages that show each hand-over of the range from a floor upwards.
func (g *gather) handoversShown(pages []pageAnswer, floor posting.ID) map[shard.Handover]int {
	shown, orderOf := map[shard.Handover]int{}, g.read.Shard.OrderOf
	for _, p := range pages {
		onPage := map[shard.Handover]bool{}
		for _, h := range p.Body.Handovers {
			if !onPage[h] && h.Range.Overlaps(orderOf(floor), orderOf(g.read.High)) {
				onPage[h] = true
				shown[h]++
			}
		}
	}
	return shown
}
