package hot

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// RumoursTold is how many queries a route names. Few can have a crowd so large that everybody knows a relay.
	RumoursTold = 3
	rumoursKept = 16
	// A peer tells of a crowd for toldFor after it was in it, and acts on what it has heard for believedFor.
	toldFor, believedFor = time.Minute, 5 * time.Minute
)

// Rumours are the queries whose relays a reader asks beside its lookup, and not after it. A peer passes on only what
// its own searches have shown, so a lie goes one hop, and costs a round trip. The zero value is ready.
type Rumours struct {
	mu          sync.Mutex
	seen, heard []rumour
}

type rumour struct {
	wire.Rumour
	at time.Time
}

// Saw notes the reach that a search's own contacts advised, which is 0 if the query has no large crowd.
func (r *Rumours) Saw(news wire.Rumour, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seen, r.heard = noted(r.seen, news, now), noted(r.heard, news, now)
}

// Hear notes what a contact has told.
func (r *Rumours) Hear(told []wire.Rumour, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, news := range told[:min(len(told), RumoursTold)] {
		r.heard = noted(r.heard, news, now)
	}
}

func noted(all []rumour, news wire.Rumour, now time.Time) []rumour {
	all = slices.DeleteFunc(all, func(old rumour) bool { return old.Query == news.Query })
	if news.Reach == 0 {
		return all
	}
	return append(all[max(len(all)-rumoursKept+1, 0):], rumour{news, now})
}

// Tell returns what this peer adds to the routes that it gives, the largest crowd first.
func (r *Rumours) Tell(now time.Time) (told []wire.Rumour) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, seen := range r.seen {
		if now.Sub(seen.at) < toldFor {
			told = append(told, seen.Rumour)
		}
	}
	slices.SortFunc(told, func(a, b wire.Rumour) int { return cmp.Compare(b.Reach, a.Reach) })
	return told[:min(len(told), RumoursTold)]
}

// Reach returns that of a query's relays, or 0 if there is no word of any.
func (r *Rumours) Reach(query uint32, now time.Time) wire.Reach {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, heard := range r.heard {
		if heard.Query == query && now.Sub(heard.at) < believedFor {
			return heard.Reach
		}
	}
	return 0
}
