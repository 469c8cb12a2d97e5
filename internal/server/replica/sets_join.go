package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// join announces a peer that has copied its window as a non-member, and has a turn if it is new. It does not wait where the
// replicas are in trouble and it can help: they are fewer than five, or it brings their data back.
// They would otherwise copy, and it would wait for, what its own return makes needless.
func (l *leasing) join(t *table, self ring.Position, level standing.Level, now time.Duration) {
	if l.resignIfUnfit() {
		return
	}
	own := slices.IndexFunc(t.stretches, func(s stretch) bool { return s.rank == 0 })
	if l.Overlay.IsMember() {
		l.veteran.Store(true)
		l.missedSince = 0
		return
	}
	if own < 0 {
		return
	}
	stuck := slices.ContainsFunc(t.stretches, func(s stretch) bool { return s.rank < ring.Replicas && s.longStuck() })
	// A newcomer that joined with part of its window would stop the writes to the rest until it had copied that.
	copied := !slices.ContainsFunc(t.stretches, func(s stretch) bool { return s.rank < ring.Replicas && !s.Rooted })
	returning := (copied || l.veteran.Load() && t.stretches[own].Rooted) && !l.lacksRoom() && !l.Store.Stalled()
	missed := l.isMissed(t, now)
	ready := !t.behind(now) || returning && missed
	if !l.veteran.Load() && !l.announced {
		// A newcomer brings nothing back, and would push the witnesses of a stuck set further away.
		ready = l.awaitTurn(t, self, now)
	}
	if ready || stuck && len(l.view.Members) < ring.Replicas || returning && level == standing.Split {
		// The overlay may put that off for good, so the turn is left to others.
		l.announced = true
		l.stopKnocking()
		l.Overlay.Announce()
	}
}

// isMissed reports whether a range of which this peer would be a replica cannot go on without it. Its own want of a
// lease does not show that, since a returner waits for one by design. If it then joined, the range would have one
// replica less until it had copied, and would take on its stale sets.
func (l *leasing) isMissed(t *table, now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	halted := slices.DeleteFunc(slices.Clone(t.stretches), func(s stretch) bool {
		return s.rank >= ring.Replicas || s.stuck.IsZero() || l.goesOnWithoutUs(&s, now)
	})
	if len(halted) == 0 {
		l.missedSince = 0
		return false
	}
	l.missedSince = cmp.Or(l.missedSince, now)
	// Replicas report no lease for a moment whenever their set changes, so it takes a second poll to tell.
	// The busy ones may be slow to answer that.
	stillHalted := func(s stretch) bool { return !l.goesOnSince(&s, l.missedSince+beat, now) }
	return now-l.missedSince > ageing && slices.ContainsFunc(halted, stillHalted) ||
		slices.ContainsFunc(halted, l.awaitsCalm)
}

// goesOnWithoutUs reports whether the peer is not in a stretch's set, and has no sign that its replicas lack a quorum
// of leases. Being too busy to answer is no sign, and a report is one only once all that its sender then held is
// here. Until then the peer could get no lease either. It needs Replica.mu.
func (l *leasing) goesOnWithoutUs(s *stretch, now time.Duration) bool {
	return l.goesOnSince(s, 0, now)
}

// goesOnSince is goesOnWithoutUs by the reports that were asked for since some time.
func (l *leasing) goesOnSince(s *stretch, since, now time.Duration) bool {
	return !s.Named.Has(l.self) && quorum.Count(s.Named.Replicas(), func(replica peerid.Peer) bool {
		p := l.partners[replica.ID]
		return p == nil || (p.silent == 0 || now-p.replied < ageing) && (p.asked < since || p.leasedOn(s.span) ||
			!p.before(l.repair.progressIn(p.source, s.span).uncopied).isFresh(now))
	}) >= ring.Quorum
}

// awaitsCalm reports whether a quorum of members only propose a stretch's set.
// Those wait for the view to be calm, so a later join would only make them start that wait again.
func (l *leasing) awaitsCalm(s stretch) bool {
	proposes := func(p *partner) bool { return p.member && p.proposes(s.span) }
	return quorum.Count(slices.Collect(maps.Values(l.partners)), proposes) >= ring.Quorum
}

// behind reports whether the peer lacks a lease somewhere that it is, or would be, a replica.
func (t *table) behind(now time.Duration) bool {
	return slices.ContainsFunc(t.stretches, func(s stretch) bool { return s.rank < ring.Replicas && !s.Fresh(now) })
}

// unneeded reports whether the peer is a newcomer that no set waits for. A crowd of those
// would take the upload that keeps the replicas in step, and so get only what is spare.
func (r *Replica) unneeded() bool {
	return !r.veteran.Load() && len(r.Overlay.View().Members) >= ring.Replicas
}
