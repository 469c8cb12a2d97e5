package publish

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/recheck"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// maxChecks bounds the records that are looked for at once, and maxLooks the shards of each.
	maxChecks, maxLooks = 8, 16
	// longestNap bounds a sleep until some date, since timers do not count a suspend.
	longestNap = time.Minute
)

// checker looks for the records that this peer has saved, as their plans say, and mends what it misses.
type checker struct {
	publisher *Publisher
	added     chan struct{}
}

func newChecker(p *Publisher) *checker { return &checker{p, make(chan struct{}, 1)} }

// wake follows the writing of a check.
func (k *checker) wake() {
	select {
	case k.added <- struct{}{}:
	default:
	}
}

func (k *checker) run(ctx context.Context) {
	var checks errgroup.Group
	checks.SetLimit(maxChecks)
	for last := (appointment{}); ctx.Err() == nil; {
		now := k.publisher.Verifier.Now()
		if last.due > now.UnixMicro() { // the clock has gone back
			last = appointment{}
		}
		var next appointment
		var found bool
		_ = k.publisher.Store.View(func(tx store.Reader) error { // a failed store has nothing to check
			next, found = appointmentAfter(tx, last)
			return nil
		})
		var alarm <-chan time.Time
		if wait := time.UnixMicro(next.due).Sub(now); found && wait <= 0 {
			last = next
			checks.Go(func() error { return k.keep(ctx, next) })
			continue
		} else if found {
			alarm = time.After(min(wait, longestNap))
		}
		select {
		case <-alarm:
		case <-k.added:
		case <-ctx.Done():
		}
	}
	_ = checks.Wait() // a check that could not be noted is made again after the next start
}

// keep makes the look of an appointment, and notes the next.
func (k *checker) keep(ctx context.Context, a appointment) error {
	p := k.publisher
	var c *check
	err := p.Store.View(func(tx store.Reader) error {
		c = checkIn(tx, a.id)
		return nil
	})
	if c == nil || c.appointment(a.id) != a {
		return err
	}
	record, err := posting.Parse(c.Task.Record)
	if err != nil {
		return err
	}
	if !k.attend(ctx, c, record) {
		c.Plan.Sites = nil
	}
	if ctx.Err() != nil {
		return nil
	}
	defer k.wake()
	return p.Store.Update(func(w store.Writer) error {
		if current := checkIn(w, a.id); current == nil || current.appointment(a.id) != a {
			return nil
		}
		return c.put(w, a.id)
	})
}

// attend looks, mends, and moves a check on. It reports whether another look is due.
func (k *checker) attend(ctx context.Context, c *check, record *posting.Record) (more bool) {
	p := k.publisher
	findings, outcome := k.lookAtAll(ctx, record, &c.Plan), unmended
	if slices.Contains(slices.Collect(maps.Values(findings)), recheck.Lacking) {
		outcome = p.mend(ctx, c, record, findings)
	}
	now := p.Verifier.Now()
	more = c.Plan.Note(findings, c.ageAt(now))
	if outcome == needsSlot {
		c.Plan.Due = c.ageAt(p.slotsLapseAt(time.UnixMicro(c.Saved).Add(c.Plan.Due)))
	}
	return more && outcome != superseded
}

// lookAtAll waits behind every write that is in line for upload.
func (k *checker) lookAtAll(ctx context.Context, record *posting.Record, plan *recheck.Plan) map[int]recheck.Finding {
	findings := map[int]recheck.Finding{}
	for sites := range slices.Chunk(plan.Pick(), maxLooks) {
		if !k.publisher.awaitTurn(ctx, time.Now().Add(time.Hour), len(sites)*offerBytes) {
			break
		}
		var looks sync.WaitGroup
		var mu sync.Mutex
		for _, i := range sites {
			looks.Go(func() {
				finding := k.lookAt(ctx, recordAt(plan.Sites[i].Shard, record), plan.Sites[i])
				mu.Lock()
				defer mu.Unlock()
				findings[i] = finding
			})
		}
		looks.Wait()
	}
	return findings
}

// recordAt returns what a shard holds of a record: itself, or the card that went with it.
func recordAt(s shard.Shard, record *posting.Record) *posting.Record {
	if record.Kind == posting.Post && s.Home == shard.CardOf(record.ID.Author()).Shard.Home {
		return record.Card()
	}
	return record
}

// lookAt has one contact name a site's replicas, and asks one of those. Neither has vouched for it, if others answer.
func (k *checker) lookAt(ctx context.Context, record *posting.Record, site recheck.Site) recheck.Finding {
	p, at := k.publisher, site.Shard.Position()
	how := overlay.RouteOptions{Class: transport.Publish, Besides: site.Vouchers}
	if !p.Overlay.RoutesLocally(at) {
		how.Paths = 1
	}
	lookup, cancel := context.WithTimeout(ctx, quorum.RoundTime)
	route := <-p.Overlay.Route(lookup, at, how)
	cancel()

	replicas := slices.Clone(route.Peers[:min(len(route.Peers), ring.Replicas)])
	request := wire.Request[wire.Offer]{
		Named: lease.Set(replicas).Name(),
		Body:  wire.Offer{Shard: site.Shard, Record: wire.RefOf(record.ID, record.Sum), Hinted: site.Hinted, Insists: true},
	}
	p.Rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	vouched := func(peer peerid.Peer) bool { return slices.Contains(site.Vouchers, peerid.TagOf(peer.ID)) }
	poll := recheck.Poll{Vouchers: quorum.Count(replicas, vouched)}
	if poll.Vouchers < len(replicas) {
		replicas = slices.DeleteFunc(replicas, vouched)
	}
	for _, replica := range replicas {
		if poll.Hear(k.offer(ctx, replica, request)) {
			break
		}
	}
	return poll.Finding()
}

func (k *checker) offer(ctx context.Context, to peerid.Peer, offer wire.Request[wire.Offer]) recheck.Finding {
	ctx, cancel := context.WithTimeout(ctx, quorum.RoundTime)
	defer cancel()
	method := wire.OfferMethod
	method.Habitual = true // those that have missed a record are the busiest
	switch reply, err := method.Call(ctx, k.publisher.Endpoint, to, offer); {
	case err != nil:
	case reply.Body.Outcome == wire.Stored: // which needs no lease, since three droppers could deny it one
		return recheck.Held
	case reply.Body.Outcome == wire.Wanted, reply.Body.Outcome == wire.Unconfirmed:
		return recheck.Lacking
	}
	return recheck.Unanswered
}
