package replica

import (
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
	"github.com/murmur-search/murmur/internal/text"
	"github.com/murmur-search/murmur/internal/wire"
)

// A post of an earlier release may lack terms, and its author may never return to claim a slot for them.
// So its gate lends it one that the author has let lapse, which keeps to the rate and takes nothing from the author.

// Each loan costs a gate's replica a lookup and a read of the author's shard, and an entry in memory.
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
	post, err := g.r.Verifier.Open(request.Body.Post)
	if err != nil || post.Kind != posting.Post || len(text.LateTerms(post.Text)) == 0 {
		return wire.Reply[[]byte]{}, posting.ErrMalformed
	}
	role := g.r.RoleAt(shard.Author(post.Author, shard.Claims).Home)
	admission := request.Body.Admission(g.r.Rules.Rate, len(role.Set))
	slot := authorsSlot{post.Author, admission.Slot}
	var signature []byte
	heard := g.hasLapsedUnused(slot, role) && g.loans.hear(g.r.Rules.Position(from), slot, post.Sum, g.periodOver)
	earned := heard && g.holdsAuthor(ctx, from.ID, post) && g.stillStands(ctx, post)
	if earned && g.loans.take(slot, post.Sum, g.periodOver) {
		signature = g.sign(admission, post)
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
		at, first := shard.Author(slot.author, shard.Claims).Home, posting.SlotID(slot.Slot, posting.Sum{})
		ascend(tx, at, first, posting.LastAt(slot.Period), func(id posting.ID, _ shard.Value) bool {
			claimed = id.Slot() == slot.Slot
			return false
		})
		return nil
	})
	return err == nil && !claimed && !g.periodOver(slot.Period) // or its claims may have been dropped
}

// holdsAuthor keeps strangers from spending an author's slots on posts that lack nothing.
func (g *gate) holdsAuthor(ctx context.Context, asker peerid.ID, post *posting.Record) bool {
	home := shard.Author(post.Author, shard.Posts).Home
	signers, _ := g.signersAt(ctx, home, []peerid.Tag{peerid.TagOf(asker)}) // a failure leaves none
	return slices.Contains(signers, asker)
}

// stillStands asks the author's shard, since a delete by an earlier release went only to the terms of then.
// A later one goes to all, and wins in either order.
func (g *gate) stillStands(ctx context.Context, post *posting.Record) bool {
	found, sure := g.r.Find(ctx, shard.Author(post.Author, shard.Posts), post.ID)
	return sure && found != nil && found.Sum == post.Sum
}
