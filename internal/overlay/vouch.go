package overlay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
)

const (
	// vouchRanks is how many members from a position onwards may sign for it.
	vouchRanks = 8
	// vouchMemory is how long a member may still sign after it has lost such a place.
	vouchMemory = 2 * time.Minute
	// vouchContacts is how many contacts' tables decide, by majority. One may be out of date, or lying.
	vouchContacts = 3
)

// ErrNoRoute means that no peer whose table covers a position answered in time.
var ErrNoRoute = errors.New("overlay: no route")

// Vouch reports whether all the signers are among the first eight members at pos, or were in
// the last two minutes. This peer's own yes is enough. Its no is overruled only by most of the
// replicas that it knows there. Without a table of its own, it takes the word of most of three contacts.
func (o *Overlay) Vouch(ctx context.Context, pos ring.Position, signers []transport.ID) (bool, error) {
	if len(signers) > vouchRanks {
		return false, nil
	}
	req := Vouch{Pos: pos, Signers: make([]uint64, len(signers))}
	for i, id := range signers {
		req.Signers[i] = prefix(id)
	}
	o.mu.Lock()
	holders, local := o.holders(pos)
	yes := local && o.table.vouches(req, o.clock.Elapsed())
	o.mu.Unlock()
	if yes {
		return true, nil
	}

	holders = holders[:min(len(holders), ring.Replicas)]
	judges, ayes, noes := cmp.Or(len(holders), vouchContacts), 0, 0
	majority := judges/2 + 1
	w := walk[bool]{
		o: o, pos: pos, want: majority, optional: local, from: holders,
		take: func(verdict bool) int {
			ayes, noes = ayes+btoi(verdict), noes+btoi(!verdict)
			if yes = ayes >= majority; yes || noes > judges-majority {
				return 0
			}
			return majority + noes
		},
		ask: func(ctx context.Context, p transport.Peer) step[bool] {
			rep, err := ask(ctx, o, VouchMethod, p, req, hopTime)
			return step[bool]{value: rep.Yes, final: err == nil && rep.Covers, peers: o.named(rep.Closer)}
		},
	}
	w.run(ctx)
	if err := cmp.Or(ctx.Err(), o.ctx.Err()); err != nil && !yes && noes <= judges-majority {
		return false, fmt.Errorf("%w: %w", ErrNoRoute, err)
	}
	return yes, nil
}

func (o *Overlay) serveVouch(from transport.Peer, req Vouch) (VouchReply, error) {
	if len(req.Signers) > vouchRanks {
		return VouchReply{}, errBadRequest
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	rep := VouchReply{Status: o.status(), Covers: o.covers(req.Pos)}
	if rep.Covers {
		rep.Yes = o.table.vouches(req, o.clock.Elapsed())
	} else {
		rep.Closer = o.closer(req.Pos, from.ID)
	}
	return rep, nil
}

// vouches walks past vouchRanks members that have been there for a while. Newer ones may have
// pushed a signer out, so they do not count, and lately evicted ones may have signed.
func (t *table) vouches(req Vouch, now time.Duration) bool {
	missing := slices.Clone(req.Signers)
	strike := func(e *entry) {
		missing = slices.DeleteFunc(missing, func(signer uint64) bool { return signer == prefix(e.Peer.ID) })
	}
	passed, settled := ring.Arc{From: req.Pos - 1, To: req.Pos - 1}, 0
	for i, e := range t.side(req.Pos-1, ahead, 3*vouchRanks) {
		strike(e)
		if settled += btoi(now-e.since > vouchMemory); settled == vouchRanks || i == 3*vouchRanks-1 {
			passed.To = e.pos
			break
		}
	}
	for _, e := range t.gone {
		if len(missing) == 0 {
			break
		}
		if now-e.since < vouchMemory && passed.Contains(e.pos) {
			strike(e)
		}
	}
	return len(missing) == 0
}
