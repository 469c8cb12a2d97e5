package overlay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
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
	// expectHeadroom is the share of the upload budget that asking them ahead of time leaves.
	expectHeadroom = 0.5
	// expectFor is how long signers that were looked up ahead of time are remembered.
	expectFor   = 5 * time.Second
	maxExpected = 256
)

// ErrNoRoute means that no peer whose table covers a position answered in time.
var ErrNoRoute = errors.New("overlay: no route")

// VouchFor returns the question whether some peers may sign for pos.
func VouchFor(pos ring.Position, signers []transport.ID) Vouch {
	req := Vouch{Pos: pos, Signers: make([]uint64, len(signers))}
	for i, id := range signers {
		req.Signers[i] = prefix(id)
	}
	return req
}

// expected is a lookup of signers that began before their signatures came.
type expected struct {
	Vouch
	began time.Duration
	// done is closed once yes has a bit for each signer that was vouched for.
	done chan struct{}
	yes  uint8
}

// Expect looks up signers in the background, if there is upload to spare, so that a Vouch for them need not wait.
func (o *Overlay) Expect(req Vouch) {
	if len(req.Signers) == 0 || len(req.Signers) > vouchRanks || o.ep.Headroom() < expectHeadroom {
		return
	}
	e := &expected{Vouch: req, began: o.clock.Elapsed(), done: make(chan struct{})}
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.expected, func(_ ring.Position, old *expected) bool { return e.began-old.began > expectFor })
	if o.expected[req.Pos] != nil || len(o.expected) >= maxExpected || o.covers(req.Pos) && !o.tooFar(req.Pos) {
		return
	}
	if o.tasks.spawn(func() {
		defer close(e.done)
		ctx, cancel := context.WithTimeout(o.ctx, o.patience())
		defer cancel()
		// Any of them but one make an admission, and one that is in doubt is not worth waiting for.
		e.yes, _ = o.askJudges(ctx, req, len(req.Signers)-1, nil, 1)
	}) {
		o.expected[req.Pos] = e
	}
}

// vouchesFor waits for the lookup, and reports whether it cleared all of req's signers.
func (e *expected) vouchesFor(ctx context.Context, req Vouch) bool {
	var needed uint8
	for _, signer := range req.Signers {
		i := slices.Index(e.Signers, signer)
		if i < 0 {
			return false
		}
		needed |= 1 << i
	}
	select {
	case <-e.done:
		return e.yes&needed == needed
	case <-ctx.Done():
		return false
	}
}

// Vouch reports whether all the signers are among the first eight members at pos, or were in
// the last two minutes. This peer's own yes is enough. Its no is overruled only by most of the
// replicas that it knows there. Without a table of its own, it takes the word of most of three contacts.
// It asks however short the upload is, or writers would only come again, so the caller must ration it.
func (o *Overlay) Vouch(ctx context.Context, pos ring.Position, signers []transport.ID) (bool, error) {
	if len(signers) > vouchRanks {
		return false, nil
	}
	req, now := VouchFor(pos, signers), o.clock.Elapsed()
	o.mu.Lock()
	holders, local := o.ownHolders(pos)
	yes := local && bits.OnesCount8(o.table.vouches(req, now, vouchMemory)) == len(signers)
	ahead := o.expected[pos]
	o.mu.Unlock()
	if yes || ahead != nil && now-ahead.began <= expectFor && ahead.vouchesFor(ctx, req) {
		return true, nil
	}
	vouched, err := o.askJudges(ctx, req, len(signers), holders[:min(len(holders), ring.Replicas)], 0)
	return bits.OnesCount8(vouched) == len(signers), err
}

// Remembers is Vouch by this peer's table alone, for signers that may have left up to an hour ago.
func (o *Overlay) Remembers(pos ring.Position, signers []transport.ID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(signers) <= vouchRanks && o.covers(pos) &&
		bits.OnesCount8(o.table.vouches(VouchFor(pos, signers), o.clock.Elapsed(), forgetAfter)) == len(signers)
}

// askJudges returns a bit for each signer that most judges vouch for, as soon as it is clear whether
// those are enough. The judges are the holders, or without any the contacts. spare more than a majority are asked at once.
func (o *Overlay) askJudges(ctx context.Context, req Vouch, enough int, holders []transport.Peer, spare int) (yes uint8, err error) {
	judges := cmp.Or(len(holders), vouchContacts)
	majority, heard, decided := judges/2+1, 0, false
	var ayes [vouchRanks]int
	w := walk[uint8]{
		o: o, pos: req.Pos, want: majority + spare, optional: len(holders) > 0, from: holders,
		take: func(verdict uint8) int {
			heard++
			hopeful := 0
			for i := range req.Signers {
				if ayes[i] += int(verdict >> i & 1); ayes[i] >= majority {
					yes |= 1 << i
				}
				hopeful += btoi(heard-ayes[i] <= judges-majority)
			}
			if decided = bits.OnesCount8(yes) >= enough || hopeful < enough; decided {
				return 0
			}
			return max(majority, heard+1)
		},
		ask: func(ctx context.Context, p transport.Peer) step[uint8] {
			rep, err := ask(ctx, o, VouchMethod, p, req, hopTime)
			return step[uint8]{value: rep.Yes, final: err == nil && rep.Covers, peers: o.named(rep.Closer)}
		},
	}
	w.run(ctx)
	if err := cmp.Or(ctx.Err(), o.ctx.Err()); err != nil && !decided {
		return yes, fmt.Errorf("%w: %w", ErrNoRoute, err)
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
		rep.Yes = o.table.vouches(req, o.clock.Elapsed(), vouchMemory)
	} else {
		rep.Closer = o.closer(req.Pos, from.ID)
	}
	return rep, nil
}

// vouches returns a bit for each signer that it meets on a walk past vouchRanks members that have been
// there for a while. Newer ones may have pushed a signer out, so they do not count, and those evicted
// within goneFor may have signed.
func (t *table) vouches(req Vouch, now, goneFor time.Duration) (yes uint8) {
	meet := func(e *entry) {
		for i, signer := range req.Signers {
			if signer == prefix(e.Peer.ID) {
				yes |= 1 << i
			}
		}
	}
	passed, settled := ring.Arc{From: req.Pos - 1, To: req.Pos - 1}, 0
	for i, e := range t.side(req.Pos-1, ahead, 3*vouchRanks) {
		meet(e)
		if settled += btoi(now-e.since > vouchMemory); settled == vouchRanks || i == 3*vouchRanks-1 {
			passed.To = e.pos
			break
		}
	}
	for _, e := range t.gone {
		if bits.OnesCount8(yes) == len(req.Signers) {
			break
		}
		if now-e.since < goneFor && passed.Contains(e.pos) {
			meet(e)
		}
	}
	return yes
}

// LooksUp reports whether the network is so large that a table holds only part of it, and signers must be looked up.
func (o *Overlay) LooksUp() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.cfg.Rules.Far || radius(o.cfg.Rules, o.size()) < halfRing
}
