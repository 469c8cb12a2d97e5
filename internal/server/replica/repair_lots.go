package replica

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// lotEntries is the least that a lot holds: about four pages.
	lotEntries = 4 * pullBatch
	// copyStreams keeps a partner sending while its last page is on the way.
	copyStreams = 2
	helperStep  = 20 * time.Millisecond
)

// lot is a run of keys of a first copy, both ends included. Pieces are cut by position, and one may hold
// several full shards, so partners that have no piece left take over lots. Nothing is left once from is nil.
type lot struct{ from, to []byte }

// lots is the first copy that a piece is making. repairer.mu guards it.
type lots struct {
	waiting []lot
	// out counts the lots that other partners are sending, and helped says that any has.
	out    int
	helped bool
	// useless are the partners that have failed to send one.
	useless []*source
}

// copyAll fetches a gap. One page may be all that a lease is waiting for. A gap that goes on is a first copy.
func (r *repairer) copyAll(ctx context.Context, c *piece, gap reconcile.Gap) error {
	rest, err := r.copyPage(ctx, c, lot{gap.From[:], gap.To[:]}, false)
	if err != nil || rest.from == nil {
		return err
	}
	cuts, err := reconcile.Cuts(ctx, reconcile.Key(rest.from), gap.To, lotEntries, r.comparer(c, true))
	if err != nil {
		return err
	}
	r.mu.Lock()
	c.waiting = rest.cut(cuts)
	r.mu.Unlock()

	streams, ctx := errgroup.WithContext(ctx)
	for range copyStreams {
		streams.Go(func() (err error) {
			for l := r.nextLot(ctx, c); l.from != nil; {
				if l, err = r.copyPage(ctx, c, l, true); err != nil {
					return err
				}
				if l.from == nil {
					l = r.nextLot(ctx, c)
				}
			}
			return nil
		})
	}
	return streams.Wait()
}

// cut divides a lot after each of some rising keys within it.
func (l lot) cut(cuts []reconcile.Key) (all []lot) {
	for _, key := range cuts {
		all = append(all, lot{l.from, key[:]})
		l.from = keyAfter(key)
	}
	return append(all, l)
}

func keyAfter(key shard.Key) []byte { return append(key[:], 0) }

// copyPage fetches the first entries of a lot, and returns what is left of it.
func (r *repairer) copyPage(ctx context.Context, c *piece, l lot, firstCopy bool) (rest lot, err error) {
	if l = r.undrained(c, l); l.from == nil {
		return l, nil
	}
	reached, more, err := r.fetch(ctx, c, wire.Fetch{From: l.from, To: l.to}, firstCopy)
	switch {
	case err != nil:
		return l, err
	case more == 0:
		return lot{}, nil
	case bytes.Compare(reached[:], l.from) < 0 || bytes.Compare(reached[:], l.to) > 0:
		return l, errNoProgress
	}
	return r.undrained(c, lot{keyAfter(reached), l.to}), nil
}

// undrained returns a lot without the handed-over ranges that it begins with.
func (r *repairer) undrained(c *piece, l lot) lot {
	for next := shard.Key(l.from); bytes.Compare(l.from, l.to) <= 0; {
		last, drained := r.drained(next, c.began)
		if !drained {
			return l
		}
		at, id := shard.SplitKey(last[:])
		next = shard.KeyAt(at, id.Next())
		l.from = bytes.Clone(next[:])
	}
	return lot{}
}

// nextLot takes a lot for the piece's own partner. It waits a little for those that are out, or they would be sent twice.
func (r *repairer) nextLot(ctx context.Context, c *piece) (next lot) {
	for start := time.Now(); ; {
		r.mu.Lock()
		if len(c.waiting) > 0 {
			next, c.waiting = c.waiting[0], c.waiting[1:]
		}
		out := c.out
		r.mu.Unlock()
		if next.from != nil || out == 0 || time.Since(start) > idlePatience || !async.Sleep(ctx, helperStep) {
			return next
		}
	}
}

// help fetches a lot of another partner's piece from p, and reports whether there was one. That proves
// nothing about what either partner holds, so both are still to be compared there.
func (r *repairer) help(ctx context.Context, p *source) bool {
	peer := p.peer()
	r.mu.Lock()
	i := slices.IndexFunc(r.pieces, func(c *piece) bool {
		return len(c.waiting) > 1 && p.failures == 0 && !p.lying() &&
			p.lacking.earliest(c.span) != never && !slices.Contains(c.useless, p)
	})
	if i < 0 {
		r.mu.Unlock()
		return false
	}
	c := r.pieces[i]
	l, own := c.waiting[len(c.waiting)-1], &piece{span: c.span, partner: p, from: peer, began: c.began}
	c.waiting, c.out, c.helped = c.waiting[:len(c.waiting)-1], c.out+1, true
	r.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, piecePatience)
	defer cancel()
	rest, err := r.copyPage(ctx, own, l, true)
	if err == nil && rest.from == nil {
		rest, err = l, errYield // it has not got the lot itself
	}
	for err == nil && rest.from != nil {
		rest, err = r.copyPage(ctx, own, rest, true)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if c.out--; err != nil {
		c.waiting, c.useless = append(c.waiting, rest), append(c.useless, p)
		p.noteIfLie(err)
	}
	return true
}
