package publish

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/recheck"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

const (
	// maxChecks bounds the records that are looked for at once, and maxLooks the shards of each.
	maxChecks, maxLooks = 8, 16
	// longestNap bounds a sleep until some date, since timers do not count a suspend.
	longestNap = time.Minute
	// retryPause follows a look that does not count, or cannot be noted.
	retryPause = 2 * time.Second
)

// checker looks for the records that this peer has saved, as their plans say, and mends what it misses.
type checker struct {
	publisher *Publisher
	added     async.Signal
	// underWay holds the IDs of the records that are being looked for.
	underWay sync.Map
	savings  *lru.Cache[savingKey, saving]
}

func newChecker(p *Publisher) *checker {
	savings, _ := lru.New[savingKey, saving](savingsKept) // fails only for a size below 1
	return &checker{publisher: p, added: async.NewSignal(), savings: savings}
}

func (k *checker) run(ctx context.Context) {
	var checks errgroup.Group
	checks.SetLimit(maxChecks)
	for ctx.Err() == nil {
		next, due := k.awaitNext(ctx)
		if !due {
			continue
		}
		k.underWay.Store(next.id, nil)
		checks.Go(func() error {
			note := k.keep(ctx, next)
			// Until it is noted, the look is still due, and would be made again.
			for ctx.Err() == nil && k.publisher.Store.Update(note) != nil {
				async.Sleep(ctx, retryPause)
			}
			k.underWay.Delete(next.id)
			k.added.Raise()
			return nil
		})
	}
	_ = checks.Wait() // none fails
}

// awaitNext returns an appointment that is due, or waits until one may be.
func (k *checker) awaitNext(ctx context.Context) (next appointment, due bool) {
	var waits []time.Duration
	for _, late := range []bool{false, true} {
		found := store.Peek(k.publisher.Store, func(tx store.Reader) (found bool) { // a failed store has none
			next, found = firstAppointment(tx, late, &k.underWay)
			return found
		})
		if !found {
			continue
		}
		wait := time.UnixMicro(next.due).Sub(k.publisher.Verifier.Now())
		if wait <= 0 || !late && wait > recheck.LongestWait+k.publisher.Rules.Period {
			return next, true
		}
		waits = append(waits, wait)
	}
	var alarm <-chan time.Time
	if len(waits) > 0 {
		alarm = time.After(min(slices.Min(waits), longestNap))
	}
	select {
	case <-alarm:
	case <-k.added:
	case <-ctx.Done():
	}
	return next, false
}

// keep makes the look of an appointment, and returns the update that notes the next.
func (k *checker) keep(ctx context.Context, a appointment) (note func(store.Writer) error) {
	c := store.Peek(k.publisher.Store, func(tx store.Reader) *check { return checkIn(tx, a.id) })
	if c == nil || c.appointment(a.id) != a { // a store that cannot be read takes no update either
		return func(w store.Writer) error { return w.Delete(store.Meta, a.key()) }
	}
	if record, err := posting.Parse(c.Record); err != nil || !k.attend(ctx, c, record) {
		c.Plan.Sites = nil
	}
	return func(w store.Writer) error {
		if current := checkIn(w, a.id); current == nil || current.appointment(a.id) != a {
			return nil
		}
		return c.put(w, a.id)
	}
}

// attend looks, mends, and moves a check on. It reports whether another look is due.
func (k *checker) attend(ctx context.Context, c *check, record *posting.Record) (more bool) {
	p := k.publisher
	findings, outcome := k.lookAtAll(ctx, record, c), unmended
	// Counting a look that is made offline could put the next off by the clock's error.
	for !recheck.Answered(findings) && !p.Clock.Confirmed() && async.Sleep(ctx, retryPause) {
		findings = k.lookAtAll(ctx, record, c)
	}
	if slices.Contains(slices.Collect(maps.Values(findings)), recheck.Lacking) {
		outcome = p.mend(ctx, c, record, findings)
	}
	now := p.Verifier.Now()
	more = c.Plan.Note(findings, c.ageAt(now)) || p.prolong(c, record, c.ageAt(now))
	if outcome == needsSlot {
		c.Plan.Due = c.ageAt(p.slotsLapseAt(time.UnixMicro(c.Saved).Add(c.Plan.Due)))
	}
	return more && outcome != superseded
}

// prolong lets a member's check outlast its first day. Those of apps would fill a gateway's disk. That of a delete
// keeps only the author's shard, since the other sites tell what was deleted.
func (p *Publisher) prolong(c *check, record *posting.Record, age time.Duration) (more bool) {
	_, ours := p.secretOf(record.Author)
	if !ours || record.Action() == posting.Cutoff {
		return false
	}
	if !p.isOwnWriting(record) {
		c.Plan.Narrow(func(s recheck.Site) bool { return (&shard.Entry{Shard: s.Shard, Record: record}).IsAtAuthor() })
	}
	return c.Plan.Prolong(age)
}

// isOwnWriting reports whether a record is a member's post or profile.
func (p *Publisher) isOwnWriting(record *posting.Record) bool {
	_, ours := p.secretOf(record.Author)
	return ours && (record.Kind == posting.Post || record.Kind == posting.Profile && !record.IsRemoval())
}
