package replica

import (
	"context"
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A peer that holds a copy visits the range's replicas before it drops it, and after a long absence.
// Each replica compares the copy with its own. See visitor for what it takes.

const (
	// answerWithin is how long a request waits for its comparison. Most are done by then.
	answerWithin = 500 * time.Millisecond
	// resultKept is how long a visitor has to ask for its result.
	resultKept = time.Minute
	// maxVisits bounds those that are kept, except of members of this peer's table and those that it has lost.
	// A visitor needs one for each set that we are in.
	// Keys are cheap, so the other visitors of one host count as one peer.
	maxVisits, maxVisitsPerPeer = 256, 4 * ring.Replicas
)

// visitKey names the visits of one peer to one set.
type visitKey struct {
	from peerid.ID
	span span
}

// visit is one comparison. Its lacking and failed may be read once over is closed.
type visit struct {
	number uint32
	// host is unset for a member of this peer's table, or one that it has lost.
	host    netip.Addr
	over    chan struct{}
	lacking spans
	failed  bool
	// expires is zero until it is over.
	expires time.Time
}

// visits is safe for concurrent use.
type visits struct {
	// begun takes comparisons from their requests, which they outlast.
	begun chan func()
	// returned says that this peer has visits of its own to make.
	returned async.Signal
	// sideChanged says that its side has started over, or has done so and has other members now.
	sideChanged async.Signal
	// wentOnAlone says that it comes from a side that had started over, and has yet to restore what that saved.
	wentOnAlone atomic.Bool
	// unplaced is where it has returned with entries that no quorum is known to hold, but for outcome.shared.
	unplaced  atomic.Pointer[spans]
	witnesses witnesses

	mu  sync.Mutex
	all map[visitKey]*visit
}

func (r *Replica) startVisits() {
	r.visits.begun, r.visits.returned, r.visits.sideChanged = make(chan func()), async.NewSignal(), async.NewSignal()
	r.visits.all, r.visits.witnesses.by = map[visitKey]*visit{}, map[peerid.ID]witness{}
	wire.AlibiMethod.Handle(r.Endpoint, r.serveAlibi)
	wire.BringMethod.Handle(r.Endpoint, r.serveBring)
	wire.PresenceMethod.Handle(r.Endpoint, r.servePresence)
	r.visits.witnesses.newlyCopied = async.NewSignal()
	r.workers.Go(r.restoreCopied)
	r.workers.Go(r.bringAfterReturns)
	r.visits.sideChanged.Raise() // the last run may have ended before it had all
	r.workers.Go(r.gatherAlibis)
	r.workers.Go(func() {
		for {
			select {
			case <-r.ctx.Done():
				return
			case comparison := <-r.visits.begun:
				r.workers.Go(comparison)
			}
		}
	})
}

// find returns the visit with a number, unless it has failed or expired.
func (vs *visits) find(key visitKey, number uint32) *visit {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	maps.DeleteFunc(vs.all, func(_ visitKey, v *visit) bool { return !v.expires.IsZero() && time.Now().After(v.expires) })
	if v := vs.all[key]; v != nil && v.number == number && !v.failed {
		return v
	}
	return nil
}

// open keeps a new visit, or reports that the visitor must wait.
func (vs *visits) open(key visitKey, v *visit) bool {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	own, stranger := 0, v.host.IsValid()
	for k, other := range vs.all {
		if k != key && (k.from == key.from || stranger && other.host == v.host) {
			own++
		}
	}
	last := vs.all[key]
	isFull := own >= maxVisitsPerPeer || last == nil && len(vs.all) >= maxVisits && stranger
	if isFull || last != nil && last.expires.IsZero() {
		return false
	}
	vs.all[key] = v
	return true
}

func (vs *visits) close(v *visit, lacking spans, err error) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	v.lacking, v.failed, v.expires = lacking, err != nil, time.Now().Add(resultKept)
	close(v.over)
}

func (vs *visits) forget(key visitKey, v *visit) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if vs.all[key] == v {
		delete(vs.all, key)
	}
}

func (vs *visits) firstUnplaced() (s span, found bool) {
	if unplaced := vs.unplaced.Load(); unplaced != nil && len(*unplaced) > 0 {
		return (*unplaced)[0], true
	}
	return s, false
}

// upToMember cuts a span off at the first member of its set.
func (r *Replica) upToMember(s span, set lease.Set) span {
	if end := r.Rules.Position(set[0]); end >= s.Lo {
		s.Hi = min(s.Hi, end)
	}
	return s
}

func (r *Replica) serveBring(ctx context.Context, from peerid.Peer, request wire.Request[wire.Bring]) (wire.Reply[wire.Brought], error) {
	asked := request.Body.Span
	role := r.RoleAt(asked.Lo)
	if !role.Reads || asked.Lo > asked.Hi {
		return reply(role, request.Named, false, wire.Brought{}), nil
	}
	key := visitKey{from.ID, r.upToMember(asked, role.Set)}
	checking, brought := request.Body.Checking, wire.Brought{}
	switch {
	case from.ID == r.self, checking && r.isAllOf(key.span, wire.Completeness.IsWhole):
		brought.Done = true
	case checking && r.isCopying(from.ID, key.span): // a comparison would fetch the same again
	case r.Overlay.Admissible(from):
		brought = r.receive(ctx, from, key, request.Body)
	}
	// The comparison passes over whatever has left the table.
	brought.Done = brought.Done && len(spans{key.span}.minus(r.table.Load().spans()...)) == 0
	brought.Waits = !r.isAllOf(key.span, func(c wire.Completeness) bool { return !c.Waits() })
	return reply(role, request.Named, true, brought), nil
}

// isAllOf reports whether something holds of the peer's copy in every part of a span.
func (r *Replica) isAllOf(part span, holds func(wire.Completeness) bool) bool {
	there := r.table.Load().spansWhere(func(s *stretch) bool {
		return spans{part}.overlaps(s.span) && holds(r.RoleAt(s.Hi).Copy)
	})
	return len(spans{part}.minus(there...)) == 0
}

// isCopying reports whether repair is fetching a span from a peer.
func (r *Replica) isCopying(from peerid.ID, s span) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.partners[from]
	if p == nil {
		return false
	}
	progress := r.repair.progressIn(p.source, s)
	return progress.comparing && !progress.withheld
}

// receive starts a visit's comparison if need be, and waits a moment for its result.
func (r *Replica) receive(ctx context.Context, from peerid.Peer, key visitKey, asked wire.Bring) wire.Brought {
	v := r.visits.find(key, asked.Visit)
	if v == nil {
		var work context.Context
		if work, v = r.openVisit(ctx, from, key, asked.Visit); v == nil {
			return wire.Brought{}
		}
		comparer := &visitor{Replica: r, peer: from, visitKey: key, asked: asked}
		async.Send(work, r.visits.begun, func() { comparer.run(work, v) })
	}
	select {
	case <-v.over:
		if asked.Checking && len(v.lacking) > 0 {
			r.visits.forget(key, v) // a roll call may copy that before the next check
		}
		return wire.Brought{Done: !v.failed, Lacking: v.lacking}
	case <-time.After(answerWithin):
	case <-ctx.Done():
	}
	return wire.Brought{}
}

// openVisit returns no visit if the visitor must wait, or does not answer at the address that its request has claimed.
// The context is for the visit's work.
func (r *Replica) openVisit(
	request context.Context, from peerid.Peer, key visitKey, number uint32,
) (context.Context, *visit) {
	ctx, v := r.ctx, &visit{number: number, over: make(chan struct{})}
	if !r.Overlay.Lost(from.ID) {
		request, ctx = transport.Yielding(request), transport.Yielding(ctx)
		if !r.table.Load().lists(from.ID) && !r.lists(r.Overlay.Caller(from)) {
			v.host = transport.HostOf(from.Addr)
		}
	}
	if !r.Overlay.Admissible(from) || !r.Overlay.CallerReceives(request, from) || !r.visits.open(key, v) {
		return ctx, nil
	}
	return ctx, v
}
