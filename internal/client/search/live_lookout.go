package search

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// Seats are renewed in turn, so one is heard every seatTurn.
	seatTurn = wire.WatchRenewal / ring.Confirming
	// watchBytes is about what a wire.Watch takes of the upload.
	watchBytes = 150
)

// lookout keeps a watch on one shard at some of its holders.
type lookout struct {
	*vigil
	what hotQuery
	// seats are in the order in which they are to be renewed.
	seats []*seat

	// vigil.mu guards the rest. The last read of the shard was at readAt, and named the holders.
	readAt  time.Time
	holders lease.Set
	// wanted is the number of seats: as many holders as that read took, so that one is honest.
	wanted int
	stop   func()
	// covered says that it has all its seats, or is only replacing one.
	covered bool
}

// seat is a watch at one holder, which is known to have stood from since until confirmed.
type seat struct {
	*vigil
	holder           peerid.Peer
	ticket           uint64
	token            transport.Token
	since, confirmed time.Time
	// news is the holder's count, as last heard. vigil.mu guards it.
	news uint32
}

func (l *lookout) run(ctx context.Context) {
	defer func() {
		for _, s := range l.seats {
			l.Reader.seats.Delete(s.ticket)
		}
	}()
	l.fill(ctx, peerid.ID{})
	// Lookouts that began together would otherwise renew together.
	for next := time.Now().Add(time.Duration(l.Rand.Int64N(int64(seatTurn)))); async.Sleep(ctx, time.Until(next)); {
		next = time.Now().Add(seatTurn)
		l.fill(ctx, l.renewNext(ctx))
	}
}

// renewNext renews the seat whose turn it is, or gives it up.
// It then returns the holder, unless that could be asked anew.
func (l *lookout) renewNext(ctx context.Context) (failed peerid.ID) {
	if len(l.seats) == 0 {
		return failed
	}
	s, asked := l.seats[0], time.Now()
	l.seats = slices.Delete(l.seats, 0, 1)
	state := s.ask(ctx, wire.Watch{Ticket: s.ticket})
	if state == wire.WatchKept {
		l.seats = append(l.seats, s)
		return failed
	}
	l.Reader.seats.Delete(s.ticket)
	// The other seats answer for the time since this one was last heard, unless the fault may be ours.
	// It takes all of them, since any may be the honest one.
	backers := quorum.Count(l.seats, func(other *seat) bool { return !other.since.After(s.confirmed) })
	mayBeOurs := l.Endpoint.Unanswered() > time.Since(asked)
	l.mu.Lock()
	defer l.mu.Unlock()
	if backers < l.wanted-1 || state == wire.WatchForgotten || mayBeOurs {
		l.tip(reason{})
	}
	if state == wire.WatchForgotten {
		return failed
	}
	return s.holder.ID
}

// fill takes the seats that are lacking: with the holders that are known, and then with those of a lookup.
func (l *lookout) fill(ctx context.Context, failed peerid.ID) {
	tried := []peerid.ID{failed, l.Endpoint.ID()}
	l.mu.Lock()
	holders, wanted := l.holders, l.wanted
	l.mu.Unlock()
	if tried = l.sitAt(ctx, holders, tried, wanted); len(l.seats) < wanted {
		l.pay(ctx, readBytes)
		l.sitAt(ctx, l.LookUpHolders(ctx, l.what.home.Position()), tried, wanted)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case ctx.Err() != nil: // it has been stopped
	case len(l.seats) < wanted:
		l.standDown()
	case !l.covered:
		l.covered = true
		l.tip(reason{}) // nobody will tell of what came before the watch did
	}
}

// sitAt tries holders in their order, in which the replicas come first, and returns all that have been tried.
func (l *lookout) sitAt(ctx context.Context, holders lease.Set, tried []peerid.ID, wanted int) []peerid.ID {
	for _, holder := range holders {
		seated := slices.ContainsFunc(l.seats, func(s *seat) bool { return s.holder.ID == holder.ID })
		if seated || len(l.seats) >= wanted || slices.Contains(tried, holder.ID) {
			continue
		}
		tried = append(tried, holder.ID)
		s := &seat{vigil: l.vigil, holder: holder, ticket: l.Rand.Uint64()}
		l.Reader.seats.Store(s.ticket, s)
		if s.ask(ctx, wire.Watch{Ticket: s.ticket, Shard: &l.what.home, Filter: l.what.filter}) != wire.WatchKept {
			l.Reader.seats.Delete(s.ticket)
			continue
		}
		s.since, l.seats = s.confirmed, append(l.seats, s)
	}
	return tried
}

// ask takes silence for a refusal.
func (s *seat) ask(ctx context.Context, request wire.Watch) wire.WatchState {
	if s.pay(ctx, watchBytes); ctx.Err() != nil {
		return wire.WatchRefused
	}
	ctx, cancel := context.WithTimeout(ctx, Deadline+s.LinkGrace())
	defer cancel()
	s.mu.Lock()
	request.Heard = s.news
	s.mu.Unlock()
	method := wire.WatchMethod
	method.Token = &s.token
	reply, err := method.Call(ctx, s.Endpoint, s.holder, request)
	if err == nil && reply.State == wire.WatchUnproven {
		reply, err = method.Call(ctx, s.Endpoint, s.holder, request)
	}
	if err != nil {
		return wire.WatchRefused
	}
	if reply.State == wire.WatchKept {
		if s.confirmed = time.Now(); reply.Missed != nil {
			s.take(*reply.Missed)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.countTo(reply.News)
	}
	return reply.State
}

// countTo makes up for any tips that were lost before a count. It needs vigil.mu.
func (s *seat) countTo(news uint32) {
	if news > s.news {
		s.news = news
		s.tip(reason{})
	}
}

func (s *seat) take(tip wire.Tip) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countTo(tip.News - 1)
	if s.news = max(s.news, tip.News); tip.Last {
		s.tiplessUntil = time.Now().Add(wire.WatchRenewal)
	}
	s.tip(reason{id: tip.ID, deleted: tip.Deleted})
}

// ServeTips lets holders wake this peer's live searches.
func (r *Reader) ServeTips() {
	wire.TipMethod.Handle(r.Endpoint, func(_ context.Context, from peerid.Peer, tip wire.Tip) (struct{}, error) {
		if found, ok := r.seats.Load(tip.Ticket); ok && found.(*seat).holder.ID == from.ID {
			found.(*seat).take(tip)
		}
		return struct{}{}, transport.ErrSilent
	})
}
