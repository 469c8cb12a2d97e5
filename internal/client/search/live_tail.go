package search

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// relayedWithin bounds how much later one relay has a change than another. Holders differ by settledAfter at most.
	relayedWithin = 30 * time.Second
	// listsPerTurn have room for what a lane takes in a round of the seats, from its writers and from a drain.
	listsPerTurn = 6
)

// Tail reads the logs that several peers keep of one shard's changes, each in its turn, so that one honest peer is
// enough. It is not safe for concurrent use.
type Tail struct {
	*Reader
	// request is what each is asked, and fromRelays says that they are no holders.
	request    wire.Watch
	fromRelays bool
	// seats are in the order in which they are to be asked.
	seats []*seat
	// watcher, if set, pays for each request. It takes the holders' tips, unless it wants only late posts.
	watcher *subscriptions
}

// seat is a place in the log of one peer, or in that of whoever takes its place.
type seat struct {
	// peer is zero while the seat is vacant.
	peer   peerid.Peer
	ticket uint64
	token  transport.Token
	// It has listed every change that arrived between since and upTo.
	since, upTo time.Time
	handed      uint64
	// lanes are those of its last reply, and lanesBefore those of the one before.
	lanes, lanesBefore []shard.Handover
}

// tipper is the holder that may send tips under some ticket.
type tipper struct {
	holder peerid.ID
	to     *subscriptions
}

// Changes are what a turn of a Tail has brought. Some may have come before.
type Changes struct {
	// IDs and Edits are as in wire.Watching, and Tombstones are verified.
	IDs        []posting.ID
	Edits      []wire.Edited
	Tombstones []*posting.Record
	// GapUpTo, if set, is a time up to which two of the logs may have left changes out.
	GapUpTo time.Time
	tipless bool
}

// NewTail begins at some time. It is for a relay, and so leaves out the posts that are not late.
func (r *Reader) NewTail(s shard.Shard, filter shard.Filter, fromRelays bool, seats int, from time.Time) *Tail {
	t := &Tail{Reader: r, request: wire.Watch{Shard: &s, Filter: filter, LateOnly: true}, fromRelays: fromRelays}
	for range seats {
		t.seats = append(t.seats, &seat{since: from, upTo: from})
	}
	return t
}

// Vacant returns the number of seats that no peer has.
func (t *Tail) Vacant() int {
	return len(without(t.seats, func(s *seat) bool { return s.peer.ID != peerid.ID{} }))
}

// HeardUpTo returns the times up to which every log has been read, and up to which any has.
func (t *Tail) HeardUpTo() (all, anyOne time.Time) {
	all = t.seats[0].upTo
	for _, s := range t.seats {
		all, anyOne = earlier(all, s.upTo), later(anyOne, s.upTo)
	}
	return all, anyOne
}

// Handed returns the last order whose changes may go to shards other than this one and its Lanes, by any peer's word.
func (t *Tail) Handed() (last uint64) {
	for _, s := range t.seats {
		last = max(last, s.handed)
		for _, h := range s.lanesBefore { // the other peers have been asked since
			if h.Width > t.widthAt(h.Range.Start) && slices.Contains(s.lanes, h) {
				last = max(last, h.Range.Last())
			}
		}
	}
	return last
}

// Lanes returns those whose logs must be read too.
func (t *Tail) Lanes() (lanes []shard.Shard) {
	var epochs []uint64
	for _, s := range t.seats {
		for _, h := range s.lanes {
			if start := h.Range.Start; !slices.Contains(epochs, start) {
				epochs = append(epochs, start)
				lanes = append(lanes, t.request.Shard.Children(shard.Lanes(start, t.widthAt(start)))...)
			}
		}
	}
	return lanes
}

// widthAt takes one peer's word for a few lanes only, or a liar could make every follower read hundreds of logs.
func (t *Tail) widthAt(order uint64) uint8 {
	var widest, seconded uint8
	for _, s := range t.seats {
		width := shard.WidthAt(s.lanes, order)
		widest, seconded = max(widest, width), max(seconded, min(widest, width))
	}
	return max(seconded, min(widest, fewLanes))
}

// AskNext asks the peer whose turn it is. If that fails, it vacates the seat and returns the peer.
func (t *Tail) AskNext(ctx context.Context, got *Changes) (failed peerid.ID) {
	s := t.seats[0]
	t.seats = append(t.seats[1:], s)
	if s.peer.ID == (peerid.ID{}) {
		return failed
	}
	state := wire.WatchForgotten
	if s.ticket != 0 {
		state = t.ask(ctx, s, wire.Watch{}, 0, got)
	}
	if state == wire.WatchForgotten {
		state = t.ask(ctx, s, t.request, 0, got)
	}
	if state != wire.WatchKept {
		failed = s.peer.ID
		t.vacate(s)
	}
	return failed
}

func (t *Tail) vacate(s *seat) {
	t.Reader.seats.Delete(s.ticket)
	s.peer, s.ticket = peerid.Peer{}, 0
}

// Fill offers the vacant seats to some peers in their order, and returns all that have been tried.
// It seats only one relay, so that no one contact or draw chooses them all.
func (t *Tail) Fill(ctx context.Context, peers []peerid.Peer, tried []peerid.ID, got *Changes) []peerid.ID {
	overlap := settledAfter // a newcomer may have had a change before its forerunner was last asked
	if t.fromRelays {
		overlap = relayedWithin
	}
	for _, peer := range peers {
		i := slices.IndexFunc(t.seats, func(s *seat) bool { return s.peer.ID == peerid.ID{} })
		seated := slices.ContainsFunc(t.seats, func(s *seat) bool { return s.peer.ID == peer.ID })
		if i < 0 || seated || slices.Contains(tried, peer.ID) || peer.ID == t.Endpoint.ID() {
			continue
		}
		s := t.seats[i]
		s.peer, s.token, tried = peer, transport.Token{}, append(tried, peer.ID)
		if t.watcher != nil && !t.request.LateOnly {
			s.ticket = t.newTicket(tipper{peer.ID, t.watcher})
		}
		if t.ask(ctx, s, t.request, overlap, got) != wire.WatchKept {
			t.vacate(s)
		} else if t.fromRelays {
			break
		}
	}
	return tried
}

// newTicket draws a short one, since it is a good part of each renewal.
func (r *Reader) newTicket(of tipper) uint64 {
	for {
		ticket := uint64(r.Rand.Uint32() | 1)
		if _, taken := r.seats.LoadOrStore(ticket, of); !taken {
			return ticket
		}
	}
}

// ask reads a peer's log from its seat's place. It takes silence for a refusal, and a forged tombstone too.
func (t *Tail) ask(
	ctx context.Context, s *seat, request wire.Watch, overlap time.Duration, got *Changes,
) wire.WatchState {
	var began time.Time
	for lists := 1; ; lists++ {
		if t.watcher != nil {
			t.watcher.pay(ctx, watchBytes)
		}
		began = cmp.Or(began, time.Now())
		reply, err := t.list(ctx, s, &request, overlap)
		if err != nil || reply.State == wire.WatchKept && !t.take(&reply, got) {
			return wire.WatchRefused
		}
		if reply.State != wire.WatchKept {
			return reply.State
		}
		if request.Below = reply.Rest; reply.Rest > 0 && !t.fromRelays && lists < listsPerTurn {
			continue
		}
		if reply.Lacks > 0 {
			t.noteGap(s, time.Now().Add(-time.Duration(request.Seconds-min(reply.Lacks, request.Seconds))*time.Second), got)
		}
		s.upTo, s.handed, s.lanes, s.lanesBefore = began, reply.Handed, reply.Lanes, s.lanes
		return wire.WatchKept
	}
}

// list completes a request, and sends it.
func (t *Tail) list(ctx context.Context, s *seat, request *wire.Watch, overlap time.Duration) (wire.Watching, error) {
	patience := Deadline + t.LinkGrace()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	method := wire.WatchMethod
	if t.fromRelays {
		method = wire.ChangesMethod
	}
	method.Token = &s.token
	// The peer counts back from when it has the request, which may be at the end of our patience.
	request.Ticket, request.Seconds = s.ticket, wire.WholeSeconds(hot.Age(s.upTo)+overlap+patience)
	reply, err := method.Call(ctx, t.Endpoint, s.peer, *request)
	if err == nil && reply.State == wire.WatchUnproven {
		return method.Call(ctx, t.Endpoint, s.peer, *request)
	}
	return reply, err
}

// take reports false for a reply that no honest peer sends, or that is ahead of our clock.
func (t *Tail) take(reply *wire.Watching, got *Changes) bool {
	isOdd := func(h shard.Handover) bool { // a relay's log has its lanes' changes in it
		return t.fromRelays || h.Width == 0 || !t.request.Shard.Allows(h)
	}
	if len(reply.IDs) > wire.MaxChangedIDs || len(reply.Tombstones)+len(reply.Edits) > wire.MaxChangedTombstones ||
		len(reply.Lanes) > wire.MaxWatchedEpochs || slices.ContainsFunc(reply.Lanes, isOdd) {
		return false
	}
	for _, raw := range reply.Tombstones {
		record, err := t.Verifier.Open(raw)
		if err != nil || !record.IsDelete() {
			return false
		}
		got.Tombstones = append(got.Tombstones, record)
	}
	got.Edits = append(got.Edits, reply.Edits...)
	got.IDs, got.tipless = append(got.IDs, reply.IDs...), got.tipless || reply.Tipless
	return true
}

// noteGap takes a log that begins after its seat's place. The others make up for that if they were all whole then.
// So neither one liar nor one restart makes a gap.
func (t *Tail) noteGap(s *seat, upTo time.Time, got *Changes) {
	if slices.ContainsFunc(t.seats, func(other *seat) bool { return other != s && other.since.After(s.upTo) }) {
		got.GapUpTo = later(got.GapUpTo, upTo)
	}
	s.since = later(s.since, upTo)
}

// ServeTips lets holders wake this peer's live searches.
func (r *Reader) ServeTips() {
	wire.TipMethod.Handle(r.Endpoint, func(_ context.Context, from peerid.Peer, tip wire.Tip) (struct{}, error) {
		if found, ok := r.seats.Load(tip.Ticket); ok && found.(tipper).holder == from.ID {
			found.(tipper).to.takeTip(tip)
		}
		return struct{}{}, transport.ErrSilent
	})
}
