package publish

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/recheck"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// savingsKept bounds the rounds that are remembered until their first look.
const savingsKept = 1024

type savingKey struct {
	record posting.Sum
	shard  shard.Shard
}

// saving is what a round on an undisputed route has shown. It spares the first look its lookup, and mostly its offer.
type saving struct {
	replicas lease.Set
	// fourth says that more than a quorum of them have acknowledged.
	fourth bool
}

// noteSaving follows the last answer of a round that has saved the record.
func (w *writing) noteSaving(round *quorum.Round[wire.Written]) {
	answers := round.Answers()
	fourth := !w.write.Hinted && !round.Bare(quorum.Agreeing(answers, comesTo(wire.Stored)))
	// Liars who lack a fourth accomplice fill their route with peers that are silent.
	suspect := !fourth && round.Expired() || slices.ContainsFunc(answers, comesTo(wire.Unconfirmed))
	if undisputed := round.Undisputed(); len(undisputed) > 0 && !suspect {
		w.checker.savings.Add(savingKey{w.subject.Sum, w.write.Shard}, saving{undisputed, fourth})
	}
}

// lookAtAll waits behind every write that is in line for upload.
func (k *checker) lookAtAll(ctx context.Context, record *posting.Record, c *check) map[int]recheck.Finding {
	findings := map[int]recheck.Finding{}
	for sites := range slices.Chunk(c.Plan.Pick(c.ageAt(k.publisher.Verifier.Now())), maxLooks) {
		if !k.publisher.awaitTurn(ctx, time.Now().Add(time.Hour), len(sites)*offerBytes) {
			break
		}
		var looks sync.WaitGroup
		var mu sync.Mutex
		for _, i := range sites {
			looks.Go(func() {
				site := c.Plan.Sites[i]
				finding := k.lookAt(ctx, recordFor(site.Shard, record), site)
				mu.Lock()
				defer mu.Unlock()
				findings[i] = finding
			})
		}
		looks.Wait()
	}
	return findings
}

// replicasOf has one contact name those of a site. It has not vouched for that, unless all have.
func (k *checker) replicasOf(ctx context.Context, site recheck.Site) lease.Set {
	ctx, cancel := k.publisher.ForRound(ctx)
	defer cancel()
	p, at := k.publisher, site.Shard.Position()
	how := overlay.RouteOptions{Class: transport.Publish, Besides: site.Vouchers}
	if !p.Overlay.RoutesLocally(at) {
		how.Paths = 1
	}
	route := <-p.Overlay.Route(ctx, at, how)
	return route.Peers[:min(len(route.Peers), ring.Replicas)]
}

// lookAt finds out whether a site has a record, and readers are still led there.
func (k *checker) lookAt(ctx context.Context, record *posting.Record, site recheck.Site) recheck.Finding {
	key := savingKey{record.Sum, site.Shard}
	saved, known := k.savings.Get(key)
	if k.savings.Remove(key); saved.fourth {
		return recheck.Held
	}
	if site.Shard.IsTied() { // no offer can tell whether a replica has a record among ties
		return k.search(ctx, record, site, recheck.Unanswered)
	}
	if known {
		return k.poll(ctx, record, site, slices.Clone(saved.replicas))
	}
	finding := k.poll(ctx, record, site, k.replicasOf(ctx, site))
	// A hot term's home could not bear all its writers, so the replicas of a hinted lane confirm the way there.
	if finding == recheck.Held && !site.Shard.IsHome() && !site.Hinted {
		return k.search(ctx, record, site, recheck.Lacking) // a loss often leaves the home flagged for a day
	}
	return finding
}

// search looks for a record as a reader does, from the site's home.
func (k *checker) search(
	ctx context.Context, record *posting.Record, site recheck.Site, ifUnsure recheck.Finding,
) recheck.Finding {
	switch found, sure := k.publisher.Find(ctx, shard.Shard{Home: site.Shard.Home}, record.ID); {
	case found != nil && found.Sum == record.Sum:
		return recheck.Held
	case sure:
		return recheck.Lacking
	}
	return ifUnsure
}

// poll asks a site's replicas that have not vouched for it, one after another.
func (k *checker) poll(
	ctx context.Context, record *posting.Record, site recheck.Site, replicas lease.Set,
) recheck.Finding {
	request := wire.Request[wire.Offer]{
		Named: replicas.Name(),
		Body:  wire.Offer{Shard: site.Shard, Record: wire.RefOf(record.ID, record.Sum), Hinted: site.Hinted, Insists: true},
	}
	k.publisher.Rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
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
	ctx, cancel := k.publisher.ForRound(ctx)
	defer cancel()
	method := wire.OfferMethod
	method.Habitual = true // those that have missed a record are the busiest
	switch reply, err := method.Call(ctx, k.publisher.Endpoint, to, offer); {
	case err != nil:
	case reply.Body.Outcome == wire.Stored:
		// That needs no lease, since three droppers could deny it one.
		return recheck.Held
	case reply.Body.Outcome == wire.Wanted, reply.Body.Outcome == wire.Unconfirmed:
		return recheck.Lacking
	}
	return recheck.Unanswered
}
