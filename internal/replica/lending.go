package replica

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

// A stored record may be lacking under some terms, and its author may never return to claim a slot for them.
// So its gate lends it one that the author has let lapse, which keeps to the rate and takes nothing from the author.

// Each loan costs a gate's replica reads of two shards, and an entry in memory.
const loansASecond, loansAtOnce = 4, 32

type authorsSlot struct {
	author posting.Key
	posting.Slot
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
}

// borrower is those who ask from one place on the ring, for the slots of one period.
type borrower struct {
	place  ring.Position
	period uint64
}

func newLoans() *loans {
	pace := rate.NewLimiter(loansASecond, loansAtOnce)
	return &loans{began: time.Now(), pace: pace, to: map[authorsSlot]posting.Sum{}, heard: map[borrower]int{}}
}

// hear reports whether to look into a request. A borrower leaves as much of the pace to others as it has used.
func (l *loans) hear(from ring.Position, slot authorsSlot, post posting.Sum, isOver func(period uint64) bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.to, func(s authorsSlot, _ posting.Sum) bool { return isOver(s.Period) })
	maps.DeleteFunc(l.heard, func(b borrower, _ int) bool { return isOver(b.period) })
	by := borrower{from, slot.Period}
	itsTurn := l.pace.Tokens() >= float64(min(l.heard[by]+1, loansAtOnce))
	if !l.isFreeFor(slot, post) || time.Since(l.began) < wire.AdmissionGrace || !itsTurn || !l.pace.Allow() {
		return false
	}
	l.heard[by]++
	return true
}

func (l *loans) isFreeFor(slot authorsSlot, post posting.Sum) bool {
	holder, lent := l.to[slot]
	return !lent || holder == post
}

// take reports whether a slot can go to a post, and then keeps it from any other.
func (l *loans) take(slot authorsSlot, post posting.Sum, isOver func(period uint64) bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isFreeFor(slot, post) || isOver(slot.Period) { // the loans of such a period are forgotten
		return false
	}
	l.to[slot] = post
	return true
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
	place := g.r.Rules.Position(g.r.Overlay.Caller(from))
	heard := g.hasLapsedUnused(slot, role) && g.loans.hear(place, slot, record.Sum, g.periodOver)
	if heard && g.needsLoan(ctx, record, &request.Body, from.ID) && g.loans.take(slot, record.Sum, g.periodOver) {
		signature = g.sign(admission, record)
	}
	return reply(role, request.Named, role.Writes, signature), nil
}

func (g *gate) hasLapsedUnused(slot authorsSlot, role Role) bool {
	ended := slot.Period < wire.PeriodAt(g.r.Clock.Now(), g.r.Rules.Period)
	if !ended || !role.Writes || role.Partial || slot.Number >= g.ration(slot.author, slot.Period, role) {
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
func (g *gate) needsLoan(ctx context.Context, record *posting.Record, lend *wire.Lend, asker peerid.ID) bool {
	lacking := lend.Lacking
	terms, isNamed := shard.TermsOf(record), func(t shard.Term) bool { return t.Shard.Home == lacking }
	author := terms[0].Shard
	if !slices.ContainsFunc(terms, isNamed) {
		return false
	}
	var saved, sure bool
	var looking sync.WaitGroup
	looking.Go(func() { saved, sure = g.r.Courier.IsSaved(ctx, shard.Shard{Home: lacking}, record) })
	// Anybody can read the posts that lack late terms, and could take their slots and deliver nothing.
	in := *cmp.Or(lend.Child, &author)
	mayAsk := !slices.ContainsFunc(shard.LateTermsOf(record), isNamed) ||
		g.r.leadsTo(ctx, author, in, record.ID) && g.isMemberAt(ctx, in.Position(), asker)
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
