package replica

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// piecesPerGap cuts the span between two members so that every survivor can send a part of it.
	piecesPerGap = 4
	// One partner's copy keeps others from its piece for as long as replies come, up to piecePatience.
	idlePatience  = 3 * time.Second
	piecePatience = 30 * time.Second
)

// repairs is the state that the copies from all partners share. Replica.mu guards it.
type repairs struct {
	pieces []*piece
	// pulling holds the tags that are being fetched, and since when. Each partner adds one batch at most.
	pulling map[uint64]time.Time
	// requested are the proposed sets that partners have asked us to confirm.
	requested []lease.Name
	// restUntil is when first copies may go on after a page that was slow to store.
	restUntil time.Time
}

// piece is a span that is being copied from one partner.
type piece struct {
	span
	partner *partner
	from    transport.Peer
	// began is when it was reserved, and moved when the partner last replied.
	began, moved time.Time
	lots
}

func (c *piece) reserved() bool {
	return time.Since(c.moved) < idlePatience && time.Since(c.began) < piecePatience
}

// urgency says how badly a stretch needs something. A first copy is megabytes, and waits behind
// differences, which are soon done.
func (r *Replica) urgency(s *stretch, firstCopy bool) wire.Urgency {
	switch {
	case s == nil || !s.held() || r.unneeded() || firstCopy && !s.Named.Has(r.self):
		return wire.Spare
	case s.rank >= ring.Replicas:
		return wire.Needed
	case inNeed(s, r.Clock.Elapsed()) && (!firstCopy || s.rank < ring.Quorum):
		return wire.Vital
	default:
		return wire.Needed
	}
}

// unneeded reports whether the peer is a newcomer that no set waits for. A crowd of those
// would take the upload that keeps the replicas in step, and so get only what is spare.
func (r *Replica) unneeded() bool {
	return !r.veteran.Load() && len(r.Overlay.View().Members) >= ring.Replicas
}

func (r *Replica) pieceWidth() ring.Position {
	return ring.Position(min(r.Overlay.View().Gap, 1) / piecesPerGap * math.MaxUint64)
}

func onePiece(s span, width ring.Position) bool { return width == 0 || s.Hi-s.Lo <= width+width/2 }

// nextSpan returns the most urgent of what is to be copied from p and is not reserved. The lower our
// rank in a stretch, the fewer copies are ahead of ours. Nothing outside the window is worth copying.
func (r *Replica) nextSpan(p *partner) (next span, urgency wire.Urgency, ok bool) {
	free := p.lacking
	for _, c := range r.repairs.pieces {
		if c.reserved() {
			free = free.minus(c.span)
		}
	}
	rank, t := window, r.table.Load()
	for i := range t.stretches {
		s := &t.stretches[i]
		for _, f := range free {
			both, hit := overlap(f, s.span)
			if !hit || !s.held() {
				continue
			}
			if own := r.urgency(s, false); own > urgency || own == urgency && s.rank < rank {
				next, urgency, rank, ok = both, own, s.rank, true
			}
		}
	}
	return next, urgency, ok
}

// takePiece reserves a piece to copy from p, if any is free. left says whether there is any at all.
func (r *Replica) takePiece(p *partner) (c *piece, left bool) {
	width := r.pieceWidth()
	r.mu.Lock()
	defer r.mu.Unlock()
	next, _, ok := r.nextSpan(p)
	if !ok {
		return nil, slices.ContainsFunc(p.lacking, r.table.Load().holdsAny)
	}
	if !onePiece(next, width) {
		next.Lo = next.Hi - width
	}
	c = &piece{span: next, partner: p, from: p.peer, began: time.Now()}
	if p.failures == 0 {
		c.moved = c.began // one that has failed keeps nobody out until it replies
	}
	p.beginComparing(next)
	r.repairs.pieces = append(r.repairs.pieces, c)
	return c, true
}

// returnPiece ends a reservation. A piece that its partner has not sent all of is to be compared again.
func (r *Replica) returnPiece(c *piece, err error) (failed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := c.partner
	r.repairs.pieces = slices.DeleteFunc(r.repairs.pieces, func(other *piece) bool { return other == c })
	if err == nil {
		p.failures = 0
	}
	if err == nil && !c.helped {
		p.endComparing()
	} else {
		p.endComparing(c.span)
	}
	if failed = err != nil && !errors.Is(err, errYield); failed {
		p.failures++
		r.noteIfLie(p, err)
	}
	signal(r.wake)
	return failed
}

// outranked reports whether the piece has left the window, or its partner has something more urgent for us.
func (r *Replica) outranked(c *piece) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.table.Load()
	_, urgency, ok := r.nextSpan(c.partner)
	return !t.holdsAny(c.span) || ok && urgency > r.urgency(t.at(c.Hi), false)
}

// contested reports whether another partner is sending part of the piece too.
func (r *Replica) contested(c *piece) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.repairs.pieces, func(other *piece) bool {
		_, hit := overlap(other.span, c.span)
		return hit && other != c && other.reserved()
	})
}
