package replica

import (
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

const (
	// standbyDelay is how long a peer leaves the place of a standby vacant, in all, before it makes first
	// copies for it. One nap ends sooner.
	standbyDelay = 5 * time.Minute
	// cheapCopy is a number of entries that is not worth waiting for.
	cheapCopy = 64
)

// vacancies are the spans in which a peer would be a standby, and keeps no copy yet.
type vacancies struct {
	open spans
	// waited is for how long any have been open, in our running time, since an hour last passed without one.
	waited time.Duration
	// seen is when one was last open.
	seen time.Duration
}

// update takes the spans that are open now.
func (v *vacancies) update(open spans, now time.Duration) {
	if len(v.open) > 0 {
		v.waited += min(now-v.seen, 2*ageing)
	} else if now-v.seen >= spareFor {
		v.waited = 0
	}
	if len(v.open)+len(open) > 0 {
		v.seen = now
	}
	v.open = open
}

// due reports whether places have been vacant for longer than one nap explains.
func (v *vacancies) due(now time.Duration) bool {
	return v.waited >= standbyDelay && now-v.seen < spareFor
}

// mayStandBy reports whether to take up a vacancy. The stretches where the peer is a replica come first.
// A sleeper still holds its copy, so one nap is not worth a new one. Where naps keep coming, three will
// soon overlap, and a wide range takes minutes to copy on demand.
func (l *leasing) mayStandBy(t *table, s span, now time.Duration) bool {
	if len(t.stretches) == 0 || t.behind(now) {
		return false
	}
	return l.vacant.due(now) || l.entriesLacking(t, s) <= cheapCopy
}

// entriesLacking estimates what a first copy of a span would fetch. A store holds an unbroken arc
// up to the peer's own place, so that is the part of the span before its first entry.
func (l *leasing) entriesLacking(t *table, s span) float64 {
	first, width := s.Hi, 1.0
	from, to := shard.KeyAt(s.Lo, posting.ID{}), lastKeyAt(s.Hi)
	_ = l.Store.View(func(tx store.Reader) error { // a store that has failed cannot stand by anyway
		tx.Ascend(store.Postings, from[:], to[:], func(k, _ []byte) bool {
			first, _ = shard.SplitKey(k)
			return false
		})
		return nil
	})
	for _, kept := range t.spans() {
		width += float64(kept.Hi - kept.Lo)
	}
	return float64(l.Store.Count(store.Postings)) * float64(first-s.Lo) / width
}
