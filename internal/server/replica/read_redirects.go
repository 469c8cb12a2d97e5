package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A live search cannot watch every child and lane that its term has had. But a write to a past range asks the home
// for the way, so the home lists it too. A writer can skip the home, so streams still say that they skip those dates.

// maxRedirects is the number of such writes that a replica keeps in memory.
const maxRedirects = 1024

// redirect is an admitted write that a home has sent on.
type redirect struct {
	home  shard.Shard
	id    posting.ID
	value shard.Value
	at    time.Time
}

// redirects is safe for concurrent use.
type redirects struct {
	mu  sync.Mutex
	all []redirect
	// askedAt has the homes whose logs were read lately. No other pays for checking what it sends on.
	askedAt map[shard.Shard]time.Time
}

func (l *redirects) areWanted(home shard.Shard) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.askedAt[home]) < changesKept
}

func (l *redirects) add(e *shard.Entry) {
	_, value := e.Encode()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all[max(len(l.all)+1-maxRedirects, 0):], redirect{e.Shard, e.Record.ID, value, time.Now()})
}

// list returns those of a home in some span, newest first, and notes that they are wanted.
func (l *redirects) list(home shard.Shard, span time.Duration) (found []redirect) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.askedAt == nil {
		l.askedAt = map[shard.Shard]time.Time{}
	}
	maps.DeleteFunc(l.askedAt, func(_ shard.Shard, at time.Time) bool { return time.Since(at) > changesKept })
	l.askedAt[home] = time.Now()
	for _, r := range slices.Backward(l.all) {
		if time.Since(r.at) > span {
			break
		}
		if r.home == home {
			found = append(found, r)
		}
	}
	return found
}

// logRedirect leaves out the ranges that still take new posts, which the home has handed over to be spared their work.
func (r *Replica) logRedirect(e shard.Entry, pass wire.Pass, to []shard.Handover) {
	settled := posting.OrderAt(r.Clock.Now().Add(-settlesIn))
	isOpen := func(h shard.Handover) bool { return h.Range.Last() > settled }
	if slices.ContainsFunc(to, isOpen) || !r.redirects.areWanted(e.Shard) {
		return
	}
	r.workers.TryGo(func() {
		ctx, cancel := context.WithTimeout(r.ctx, quorum.RoundTime)
		defer cancel()
		if r.gate.checkAdmission(ctx, e, &pass) == nil {
			r.redirects.add(&e)
			r.tipWatchers(&e)
		}
	})
}
