package replica

import (
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

const (
	// standbyDelay is how long the place of a standby stays vacant before it is worth a first copy.
	// Most vacancies are naps, and end sooner.
	standbyDelay = 6 * time.Minute
	// cheapCopy is a number of entries that is not worth waiting for.
	cheapCopy = 64
)

// vacancies are the spans in which a peer would be a standby, and has no stretch yet.
type vacancies struct {
	open spans
	// lasting has been open ever since a time.
	lasting spans
	since   time.Time
}

// update takes the spans that are open now.
func (v *vacancies) update(open spans) {
	if v.open, v.lasting = open, v.lasting.within(open); len(v.lasting) == 0 {
		v.lasting, v.since = open, time.Now()
	}
}

// due returns the spans that have been open for longer than a nap.
func (v *vacancies) due() spans {
	if time.Since(v.since) < standbyDelay {
		return nil
	}
	return v.lasting
}

// mayStandBy reports whether to take up a vacancy. The stretches where the peer is a replica come
// first. A sleeper still holds its copy, so only a place that outlasts a nap is worth a new one.
func (l *leasing) mayStandBy(t *table, s span, now time.Duration) bool {
	if len(t.stretches) == 0 || t.behind(now) {
		return false
	}
	return l.vacant.due().overlaps(s) || l.entriesLacking(t, s) <= cheapCopy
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
	for i := range t.stretches {
		width += float64(t.stretches[i].Hi - t.stretches[i].Lo)
	}
	return float64(l.Store.Count(store.Postings)) * float64(first-s.Lo) / width
}
