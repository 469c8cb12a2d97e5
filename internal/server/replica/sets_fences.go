package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// A re-formed set saves writes once most voters of each set that it has passed over either answer or are fenced.
// A member takes another for fenced on the word of three voters, and then says so itself, until it has a break or
// the other is back. So the word outlasts those who first gave it.

// noteFences brings the table's fences up to date, from those of the table before it and the partners' replies.
func (l *leasing) noteFences(old, t *table, stands standing.Report, now time.Duration) {
	kept, own := old.fenced, []uint32(nil)
	if stands.Breaks != old.breaks {
		kept = nil
	}
	if t.fenced, t.missing = nil, nil; !slices.ContainsFunc(t.stretches, (stretch).passesOver) {
		for i := range t.stretches {
			t.stretches[i].fenced = false
		}
		return
	}
	own = l.ownFences()
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range t.stretches {
		s := &t.stretches[i]
		if !s.passesOver() {
			s.fenced = false
			continue
		}
		for _, m := range slices.Concat(s.Forced...) {
			switch tag := lease.Tag(m.ID); {
			case s.Named.Has(m.ID) || slices.Contains(t.fenced, tag) || l.Overlay.Lists(m):
			case slices.Contains(kept, tag) || l.fencers(s, tag, own, now) >= ring.Quorum:
				t.fenced = append(t.fenced, tag)
			case !slices.Contains(t.missing, tag) && len(t.missing) < lease.MaxPool:
				t.missing = append(t.missing, tag)
			}
		}
		// Others that are silent must have been ousted once. Later naps do not stop it.
		s.fenced = s.Fences(l.renewer, l.reportsOn(s, now).all, t.fenced) && (s.fenced || l.Overlay.Ousted(l.arcOfSets(s)))
	}
}

func (s stretch) passesOver() bool { return s.held() && s.Reformed() }

// fencers counts the voters of a stretch that call a member fenced. It needs Replica.mu.
func (l *leasing) fencers(s *stretch, tag uint32, own []uint32, now time.Duration) int {
	return quorum.Count(s.Named, func(voter peerid.Peer) bool {
		if voter.ID == l.self {
			return slices.Contains(own, tag)
		}
		p := l.partners[voter.ID]
		return p != nil && now-p.asked < lease.Term && !p.source.lying() && slices.Contains(p.fenced, tag)
	})
}

func (r *Replica) ownFences() (tags []uint32) {
	for _, m := range r.Overlay.Fenced() {
		tags = append(tags, lease.Tag(m.ID))
	}
	return tags
}

// fencedAmong answers a poll's question about missing members.
func (r *Replica) fencedAmong(missing []uint32, t *table, stands standing.Report) []uint32 {
	if len(missing) == 0 || len(missing) > lease.MaxPool || stands.Level != standing.Whole || stands.Breaks != t.breaks {
		return nil
	}
	return among(missing, append(r.ownFences(), t.fenced...))
}

func among(asked, tags []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(asked), func(tag uint32) bool { return !slices.Contains(tags, tag) })
}
