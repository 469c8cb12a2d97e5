package replica

import (
	"context"
	"errors"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// maxChecks is under the handlers that a fellow runs for one sender, since its refusal would count as no rival.
	maxChecks = 48
	// showOverhead is what a datagram adds to a claim, with room to spare.
	showOverhead = 128
)

// checks are a gate's showings of claims to its fellows. One that is silent may have crashed, so it counts as having
// no rival. That is only sound if the claim has reached it, so a check begins at once or not at all.
type checks struct {
	running chan struct{}
	// passed lets a writer gather checks from busy replicas one at a time.
	passed *lru.Cache[posting.Sum, struct{}]
}

func newChecks() checks {
	passed, _ := lru.New[posting.Sum, struct{}](1024) // fails only for a size below 1
	return checks{make(chan struct{}, maxChecks), passed}
}

// check returns the refusal of a fellow that has a rival, or else whether the claim has been shown to all. Half of the
// room is kept for a claim that is repeated, as that of a writer who has found no fourth signature is.
func (g *gate) check(ctx context.Context, claim *posting.Record, repeated, compelled bool) (wire.Ruling, bool) {
	if g.checks.passed.Contains(claim.Sum) {
		return wire.Ruling{}, true
	}
	if compelled { // a jury takes no excuse, so these calls wait their turn
		refusal, _ := g.showFellows(ctx, claim, false)
		return refusal, true
	}
	e := g.r.Endpoint
	short := len(g.checks.running) >= maxChecks/2 || e.Pressed(upload.Checking) || e.Pressed(upload.Storing)
	if short && !repeated || !e.Affords(upload.Checking, (ring.Replicas-1)*(len(claim.Raw)+showOverhead)) {
		return wire.Ruling{}, false
	}
	select {
	case g.checks.running <- struct{}{}:
		defer func() { <-g.checks.running }()
	default:
		return wire.Ruling{}, false
	}
	// A slow disk may have left the request less time than the fellows are due.
	refusal, shown := g.showFellows(context.WithoutCancel(ctx), claim, true)
	if shown {
		g.checks.passed.Add(claim.Sum, struct{}{})
	}
	return refusal, shown
}

// showFellows is check without the rationing. We stored the claim first, so of two rivals that are checked at once,
// at least one meets the other.
func (g *gate) showFellows(ctx context.Context, claim *posting.Record, atOnce bool) (_ wire.Ruling, shown bool) {
	set := g.r.RoleAt(shard.Author(claim.Author, shard.Claims).Home).Set
	ctx, cancel := context.WithTimeout(ctx, min(g.r.fellowPatience(), quorum.RoundTime))
	defer cancel()
	method := wire.ShowMethod
	method.Class, method.AtOnce = transport.Publish, atOnce
	refusals := make(chan wire.Ruling, len(set))
	var unsent atomic.Bool
	calls, ctx := errgroup.WithContext(ctx)
	for _, fellow := range set {
		if fellow.ID == g.r.self {
			continue
		}
		calls.Go(func() error {
			answer, err := method.Call(ctx, g.r.Endpoint, fellow, wire.Show{Claim: claim.Raw})
			if err == nil && shard.Rivals(g.r.Verifier, claim, answer.Rival) {
				refusals <- wire.Ruling{Verdict: wire.Taken, Other: answer.Rival, Vacant: answer.Vacant}
				return errRival
			}
			if errors.Is(err, transport.ErrUnsent) || errors.Is(err, transport.ErrClosed) {
				unsent.Store(true)
			}
			return nil
		})
	}
	if calls.Wait() != nil {
		return <-refusals, false
	}
	return wire.Ruling{}, len(set) > 0 && !unsent.Load()
}

func (g *gate) serveShows() {
	method := wire.ShowMethod
	method.Sort = func(from peerid.Peer, _ *wire.Show) upload.Work {
		if g.r.table.Load().lists(from.ID) {
			return upload.Work{Share: upload.Copying, ForLease: true}
		}
		return upload.Work{Share: upload.Storing}
	}
	method.Handle(g.r.Endpoint, g.serveShow)
}

// serveShow tells of a rival even without a lease, since this replica may have signed that while it had one.
func (g *gate) serveShow(_ context.Context, _ peerid.Peer, show wire.Show) (wire.Shown, error) {
	claim, at, err := parseAdmit(&wire.Admit{Claim: show.Claim})
	if err != nil {
		return wire.Shown{}, err
	}
	slot, role := claim.ID.Slot(), g.r.RoleAt(at)
	if err := g.checkClaim(claim, slot.Period); err != nil {
		return wire.Shown{}, err
	}
	keeps := role.Writes && g.inForce(slot.Period) && !g.r.mustServeFull() && slot.Number < g.rationFor(claim, role)
	refusal, _, err := g.takeClaim(claim, !keeps)
	if refusal.Other != nil {
		err = nil // the rival counts, even if a claim that waits could not be kept
	}
	return wire.Shown{Rival: refusal.Other, Vacant: refusal.Vacant}, err
}
