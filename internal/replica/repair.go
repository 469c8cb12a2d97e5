package replica

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/reconcile"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// piecesPerGap cuts the span between two members so that every survivor can send a part of it.
	piecesPerGap = 4
	// busyPatience is how long one request of a repair may be put off.
	busyPatience = 20 * time.Second
	// repairHeadroom is the share of our own budget that the requests of a repair leave alone.
	repairHeadroom = 0.3
	callTimeout    = 4 * time.Second
	// One partner's copy keeps others from its piece for as long as entries come, up to piecePatience.
	idlePatience  = 3 * time.Second
	piecePatience = 30 * time.Second
	// pieceTimeout ends an exchange that a partner would keep up for ever. What it copied is kept.
	pieceTimeout = time.Minute
	// maxCopyFailures is the number of failures in a row after which a partner is not waited for.
	maxCopyFailures = 3
	// bulkAbove is the number of entries above which a copy is logged as a span.
	bulkAbove = 8
)

var (
	errNoProgress = errors.New("a neighbour's reply gets no further")
	errDiffers    = errors.New("a neighbour has entries that we lack")
)

// copyAsNeeded compares and copies whatever a partner's log does not account for. Each piece is
// copied from one partner at a time, so that the others then find nothing left to send.
func (r *Replica) copyAsNeeded(ctx context.Context, p *partner) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.work:
		}
		for blocked, pieces, survey := time.Now(), 0, 0; ctx.Err() == nil; {
			// Mostly there is nothing to copy, or other partners have soon sent it all.
			if pieces == survey {
				r.strikeOffEqual(ctx, p)
				survey = 2*survey + 2
			}
			piece, peer, left, ok := r.takePiece(p, time.Since(blocked))
			if !left {
				break
			}
			if !ok {
				quorum.Sleep(ctx, min(max(time.Since(blocked)/2, 20*time.Millisecond), time.Second))
				continue
			}
			err := r.copyPiece(ctx, peer, piece)
			r.returnPiece(p, piece, err)
			if err != nil {
				r.Log.Debug("copying from a neighbour failed", "peer", peer, "error", err)
				break // its next report starts us again
			}
			blocked, pieces = time.Now(), pieces+1
		}
	}
}

// strikeOffEqual asks one question about each wide span that is to be copied from p, and leaves
// those in which it has nothing for us. It reserves nothing, so all partners can be asked at once.
func (r *Replica) strikeOffEqual(ctx context.Context, p *partner) {
	width := r.pieceWidth()
	r.mu.Lock()
	peer, wide := p.peer, slices.DeleteFunc(slices.Clone(p.lacking), func(s span) bool { return onePiece(s, width) })
	p.lacking, p.comparing = p.lacking.minus(wide...), wide
	r.mu.Unlock()

	differing := slices.DeleteFunc(slices.Clone(wide), func(s span) bool { return r.equalTo(ctx, peer, s) })

	r.mu.Lock()
	defer r.mu.Unlock()
	p.lacking, p.comparing = p.lacking.plus(differing...), nil
	if len(differing) < len(wide) {
		p.failures = 0
		signal(r.wake)
	}
}

// equalTo reports whether one reply shows that a peer has nothing in a span that we lack.
func (r *Replica) equalTo(ctx context.Context, peer transport.Peer, s span) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	once := func(ctx context.Context, request reconcile.Request) (reconcile.Reply, error) {
		defer cancel()
		return wire.CompareMethod.Call(ctx, r.Endpoint, peer, request)
	}
	differs := func(reconcile.Gap) error { return errDiffers }
	return r.index.Missing(ctx, shard.KeyAt(s.Lo, posting.ID{}), lastKeyAt(s.Hi), once, differs) == nil
}

func (r *Replica) pieceWidth() ring.Position {
	return ring.Position(min(r.Overlay.View().Gap, 1) / piecesPerGap * math.MaxUint64)
}

func onePiece(s span, width ring.Position) bool { return width == 0 || s.Hi-s.Lo <= width+width/2 }

// takePiece reserves a piece to copy from p. Spans where we are a replica, and so one of too few
// copies, go before those where we stand by.
func (r *Replica) takePiece(p *partner, blocked time.Duration) (piece span, peer transport.Peer, left, ok bool) {
	width, t := r.pieceWidth(), r.table.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	free := p.lacking
	if blocked < idlePatience || blocked < piecePatience && time.Since(r.lastCopied) < idlePatience {
		free = free.minus(r.copying...)
	}
	best := window
	for _, s := range t.stretches {
		for _, f := range free {
			if both, hit := overlap(f, s.span); hit && s.rank < best {
				piece, best, ok = both, s.rank, true
			}
		}
	}
	if !ok && len(free) > 0 {
		piece, ok = free[0], true
	}
	if !ok {
		return piece, p.peer, len(p.lacking) > 0, false
	}
	if !onePiece(piece, width) {
		piece.Lo = piece.Hi - width
	}
	p.lacking, p.comparing, r.copying = p.lacking.minus(piece), spans{piece}, r.copying.plus(piece)
	return piece, p.peer, true, true
}

func (r *Replica) returnPiece(p *partner, piece span, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p.comparing, r.copying = nil, r.copying.minus(piece)
	if err != nil {
		p.lacking = p.lacking.plus(piece)
		p.failures++
	} else {
		p.failures = 0
	}
	signal(r.wake)
}

func (r *Replica) copyPiece(ctx context.Context, from transport.Peer, piece span) error {
	ctx, cancel := context.WithTimeout(ctx, pieceTimeout)
	defer cancel()
	compare := func(ctx context.Context, request reconcile.Request) (reconcile.Reply, error) {
		return callPatiently(ctx, r.Client, wire.CompareMethod, from, request)
	}
	var keys []shard.Key
	flush := func(atLeast int) error {
		for len(keys) >= atLeast {
			n := min(len(keys), wire.MaxFetchKeys)
			fetched, err := r.fetch(ctx, from, transport.Repair, wire.Fetch{Keys: keys[:n]}, n)
			if err != nil {
				return err
			}
			keys = keys[n-int(fetched.Rest):]
		}
		return nil
	}
	first, last := shard.KeyAt(piece.Lo, posting.ID{}), lastKeyAt(piece.Hi)
	err := r.index.Missing(ctx, first, last, compare, func(gap reconcile.Gap) error {
		if gap.Items == nil {
			return r.copyAll(ctx, from, gap.From[:], gap.To[:])
		}
		for _, item := range gap.Items {
			keys = append(keys, item.Key)
		}
		return flush(wire.MaxFetchKeys / 2)
	})
	if err != nil {
		return err
	}
	return flush(1)
}

func (r *Replica) copyAll(ctx context.Context, from transport.Peer, first, last []byte) error {
	for {
		fetched, err := r.fetch(ctx, from, transport.Repair, wire.Fetch{From: first, To: last}, 2)
		if err != nil || fetched.Rest == 0 {
			return err
		}
		n := len(fetched.Entries)
		if n == 0 || bytes.Compare(fetched.Entries[n-1].Key[:], first) < 0 || bytes.Compare(fetched.Entries[n-1].Key[:], last) > 0 {
			return errNoProgress
		}
		first = append(fetched.Entries[n-1].Key[:], 0)
	}
}

// fetch asks for entries, and verifies and keeps what comes. Fewer than asked must be left over.
func (r *Replica) fetch(ctx context.Context, from transport.Peer, class transport.Class, request wire.Fetch, asked int) (wire.Fetched, error) {
	method := wire.FetchMethod
	if len(request.Tags) > 0 {
		method = wire.PullMethod
	}
	method.Class = class
	fetched, err := callPatiently(ctx, r.Client, method, from, request)
	if err != nil {
		return fetched, err
	}
	if int(fetched.Rest) >= asked {
		return fetched, errNoProgress
	}
	entries, t := make([]shard.Entry, 0, len(fetched.Entries)), r.table.Load()
	for _, stocked := range fetched.Entries {
		e, wanted, err := r.examine(stocked, from.ID, t)
		if err != nil {
			if !errors.Is(err, posting.ErrFuture) && !errors.Is(err, errTooManyOffers) {
				r.Overlay.Distrust(from.ID)
			}
			return fetched, err
		}
		if wanted {
			entries = append(entries, e)
		}
	}
	if class == transport.Repair && len(entries) > 0 {
		r.mu.Lock()
		r.lastCopied = time.Now()
		r.mu.Unlock()
	}
	return fetched, r.keep(entries, class == transport.Repair && len(entries) > bulkAbove)
}

// examine verifies an entry from a neighbour, unless it is of no use here.
func (r *Replica) examine(stocked wire.Stocked, from transport.ID, t *table) (e shard.Entry, wanted bool, err error) {
	if e, err = shard.Decode(stocked.Key[:], stocked.Value); err != nil {
		return e, false, err
	}
	at, _ := shard.SplitKey(stocked.Key[:])
	if t.at(at) == nil || r.lapsed(e.Record) {
		return e, false, nil
	}
	if held, _ := r.stored(stocked.Key); held != nil && held.Sum() == stocked.Value.Sum() {
		return e, false, nil
	}
	if err := e.Check(); err != nil {
		return e, false, err
	}
	if e.Record == nil {
		wanted, err = r.seconded(e, from)
		return e, wanted, err
	}
	if r.confirmed.drained(shard.Tag(stocked.Key, e.Record.Sum)) {
		return e, false, nil
	}
	return e, true, r.Verifier.Verify(e.Record)
}

// callPatiently repeats a call for as long as the other peer puts searches first.
func callPatiently[Req, Rep any](ctx context.Context, c *quorum.Client, method transport.Method[Req, Rep], to transport.Peer, request Req) (Rep, error) {
	for start, pause := time.Now(), 200*time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		if method.Class == transport.Repair {
			c.AwaitHeadroom(ctx, repairHeadroom)
		}
		call, cancel := context.WithTimeout(ctx, callTimeout)
		answer, err := method.Call(call, c.Endpoint, to, request)
		cancel()
		if !errors.Is(err, transport.ErrBusy) || time.Since(start) > busyPatience || !quorum.Sleep(ctx, pause) {
			return answer, err
		}
	}
}

func (r *Replica) serveCompare(_ context.Context, _ transport.Peer, request reconcile.Request) (reconcile.Reply, error) {
	return r.index.Answer(request)
}

func (r *Replica) serveFetch(_ context.Context, _ transport.Peer, request wire.Fetch) (fetched wire.Fetched, err error) {
	if len(request.Tags) > wire.MaxFetchKeys || len(request.Keys) > wire.MaxFetchKeys {
		return fetched, transport.ErrTooLarge
	}
	size := 0
	add := func(key, value []byte) bool {
		if size += len(key) + len(value); size > wire.MaxFetchBytes {
			return false
		}
		fetched.Entries = append(fetched.Entries, wire.Stocked{Key: shard.Key(key), Value: bytes.Clone(value)})
		return true
	}
	keys := request.Keys
	for _, tag := range request.Tags {
		key, known := r.changes.key(tag)
		keys, fetched.Forgotten = append(keys, key), fetched.Forgotten || !known
	}
	err = r.Store.View(func(tx store.Reader) error {
		for i, key := range keys {
			if value := tx.Get(store.Postings, key[:]); value != nil && !add(key[:], value) {
				fetched.Rest = uint16(len(keys) - i)
				break
			}
		}
		if len(keys) == 0 && len(request.From) > 0 && len(request.To) > 0 {
			tx.Ascend(store.Postings, request.From, request.To, func(k, v []byte) bool {
				if !add(k, v) {
					fetched.Rest = 1
				}
				return fetched.Rest == 0
			})
		}
		return nil
	})
	return fetched, err
}
