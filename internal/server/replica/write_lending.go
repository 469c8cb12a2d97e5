package replica

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A stored record may be lacking under some terms, and its author may never return to claim a slot for them.
// So its gate lends it one that the author has let lapse, which keeps to the rate and takes nothing from the author.
//
// A borrower could waste the slot, by delivering nothing or by asking each replica for another record.
// So one of them, the slot's lender, chooses the record for all, and sees that it is delivered.

// Each loan costs a gate's replica reads of two shards, and an entry in memory.
const loansASecond, loansAtOnce = 4, 32

// borrowersLead is how long a lender leaves the delivery to the borrower.
const borrowersLead = 2 * quorum.RoundTime

type authorsSlot struct {
	author posting.Key
	posting.Slot
}

// lenderOf takes turns among a gate's replicas, so a hostile one can waste only its own share.
func lenderOf(slot posting.Slot, replicas lease.Set) peerid.Peer {
	return replicas[(slot.Period+uint64(slot.Number))%uint64(len(replicas))]
}

// loans are the lent slots whose admissions are still in force.
type loans struct {
	// began is this run's start. An earlier run's loans are forgotten, so they must have lapsed.
	began time.Time
	pace  *rate.Limiter

	mu sync.Mutex
	to map[authorsSlot]posting.Sum
	// heard counts the requests that were looked into.
	heard map[borrower]int
	// looks are closed when the last request for a slot has been looked into.
	looks map[authorsSlot]chan struct{}
}

// borrower is those who ask from one place on the ring, for the slots of one period.
type borrower struct {
	place  ring.Position
	period uint64
}

func newLoans() *loans {
	return &loans{
		began: time.Now(), pace: rate.NewLimiter(loansASecond, loansAtOnce),
		to: map[authorsSlot]posting.Sum{}, heard: map[borrower]int{}, looks: map[authorsSlot]chan struct{}{},
	}
}

// hear returns what to close once a request has been looked into, or nil if it is not to be.
// A borrower leaves as much of the pace to others as it has used.
func (l *loans) hear(from ring.Position, slot authorsSlot, post posting.Sum, isOver func(uint64) bool) chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.to, func(s authorsSlot, _ posting.Sum) bool { return isOver(s.Period) })
	maps.DeleteFunc(l.heard, func(b borrower, _ int) bool { return isOver(b.period) })
	maps.DeleteFunc(l.looks, func(s authorsSlot, _ chan struct{}) bool { return isOver(s.Period) })
	by := borrower{from, slot.Period}
	itsTurn := l.pace.Tokens() >= float64(min(l.heard[by]+1, loansAtOnce))
	if !l.isFreeFor(slot, post) || time.Since(l.began) < wire.AdmissionGrace || !itsTurn || !l.pace.Allow() {
		return nil
	}
	l.heard[by]++
	l.looks[slot] = make(chan struct{})
	return l.looks[slot]
}

// hasGoneTo reports whether a slot is a post's, once the look that is under way has ended.
func (l *loans) hasGoneTo(ctx context.Context, slot authorsSlot, post posting.Sum) bool {
	l.mu.Lock()
	look := l.looks[slot]
	l.mu.Unlock()
	if look != nil {
		async.Await(ctx, look)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.to[slot] == post
}

func (l *loans) isFreeFor(slot authorsSlot, post posting.Sum) bool {
	holder, lent := l.to[slot]
	return !lent || holder == post
}

// take reports whether a slot can go to a post, and then keeps it from any other.
func (l *loans) take(slot authorsSlot, post posting.Sum, isOver func(period uint64) bool) (taken, anew bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isFreeFor(slot, post) || isOver(slot.Period) { // the loans of such a period are forgotten
		return false, false
	}
	_, lent := l.to[slot]
	l.to[slot] = post
	return true, !lent
}

func (g *gate) serveLend(
	ctx context.Context, from peerid.Peer, request wire.Request[wire.Lend],
) (wire.Reply[[]byte], error) {
	record, err := g.r.Verifier.Open(request.Body.Record)
	if err != nil || !wire.MayBorrow(record) {
		return wire.Reply[[]byte]{}, posting.ErrMalformed
	}
	role := g.r.RoleAt(shard.Author(record.Author, shard.Claims).Home)
	admission := request.Body.Admission(g.r.Rules.Rate, len(role.Set))
	slot := authorsSlot{record.Author, admission.Slot}
	var signature []byte
	if g.hasLapsedUnused(slot, role) && g.lends(ctx, &loan{request.Body, record, slot, from, role.Set}) {
		signature = g.sign(admission, record)
	}
	return reply(role, request.Named, role.Writes, signature), nil
}

// loan is one that has been asked for.
type loan struct {
	wire.Lend
	record   *posting.Record
	slot     authorsSlot
	asker    peerid.Peer
	replicas lease.Set
}

func (l *loan) isAskedByFellow() bool { return l.replicas.Has(l.asker.ID) }

func (g *gate) lends(ctx context.Context, l *loan) bool {
	if l.isAskedByFellow() && g.loans.hasGoneTo(ctx, l.slot, l.record.Sum) {
		return true
	}
	look := g.loans.hear(g.r.Rules.Position(g.r.Overlay.Caller(l.asker)), l.slot, l.record.Sum, g.periodOver)
	if look == nil {
		return false
	}
	defer close(look)
	lender := lenderOf(l.slot.Slot, l.replicas)
	if !g.needsLoan(ctx, l) || lender.ID != g.r.self && !g.isLentBy(ctx, lender, l) {
		return false
	}
	taken, anew := g.loans.take(l.slot, l.record.Sum, g.periodOver)
	if anew && lender.ID == g.r.self {
		g.r.workers.TryGo(func() {
			if async.Sleep(g.r.ctx, borrowersLead) {
				g.r.Courier.DeliverLent(g.r.ctx, l.record, l.Period)
			}
		})
	}
	return taken
}

func (g *gate) isLentBy(ctx context.Context, lender peerid.Peer, l *loan) bool {
	ctx, cancel := context.WithTimeout(ctx, quorum.RoundTime)
	defer cancel()
	method := wire.LendMethod
	method.Checks = true
	answer, err := method.Call(ctx, g.r.Endpoint, lender, wire.Request[wire.Lend]{Body: l.Lend})
	return err == nil && len(answer.Body) > 0
}

func (g *gate) hasLapsedUnused(slot authorsSlot, role Role) bool {
	ended := slot.Period < wire.PeriodAt(g.r.Clock.Now(), g.r.Rules.Period)
	if !ended || !role.Writes || role.Copy.Waits() || slot.Number >= g.ration(slot.author, slot.Period, role) {
		return false
	}
	claimed := false
	err := g.r.Store.View(func(tx store.Reader) error {
		for id := range claimsFrom(tx, slot.author, slot.Slot) {
			claimed = id.Slot() == slot.Slot
			break
		}
		return nil
	})
	return err == nil && !claimed && !g.periodOver(slot.Period) // or its claims may have been dropped
}

// needsLoan reports whether one of a record's terms lacks it, and nothing has taken its place.
func (g *gate) needsLoan(ctx context.Context, l *loan) bool {
	record, lacking := l.record, l.Lacking
	terms, isNamed := shard.TermsOf(record), func(t shard.Term) bool { return t.Shard.Home == lacking }
	author := terms[0].Shard
	if !slices.ContainsFunc(terms, isNamed) {
		return false
	}
	var saved, sure bool
	var looking sync.WaitGroup
	looking.Go(func() { saved, sure = g.r.Courier.IsSaved(ctx, shard.Shard{Home: lacking}, record) })
	// Anybody can read the posts that lack late terms, and could take their slots and deliver nothing.
	in := *cmp.Or(l.Child, &author)
	mayAsk := !slices.ContainsFunc(shard.LateTermsOf(record), isNamed) || l.isAskedByFellow()
	if !mayAsk {
		leads, _ := g.r.leadsTo(ctx, author, in, record.ID)
		mayAsk = leads && g.isMemberAt(ctx, in.Position(), l.asker.ID)
	}
	stands := mayAsk && g.stillStands(ctx, author, record)
	looking.Wait()
	return stands && sure && !saved
}

func (g *gate) isMemberAt(ctx context.Context, at ring.Position, id peerid.ID) bool {
	signers, _ := g.signersAt(ctx, at, []peerid.Tag{peerid.TagOf(id)}) // a failure leaves none
	return slices.Contains(signers, id)
}

// stillStands asks the author's shard, since a delete by an earlier release went only to the terms of then.
// A later one goes to all, and wins in either order.
func (g *gate) stillStands(ctx context.Context, author shard.Shard, record *posting.Record) bool {
	found, sure := g.r.Find(ctx, author, record.ID)
	return sure && (found == nil || !found.Supersedes(record))
}
