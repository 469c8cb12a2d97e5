package overlay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/transport"
)

const (
	// vouchRanks is how many members from a position onwards may sign for it.
	vouchRanks = 8
	// vouchMemory is how long a member may still sign after it has lost such a place.
	vouchMemory = 2 * time.Minute
	// napMemory is that time for a list which will be kept, since most who have left come back.
	napMemory = 10 * time.Minute
	// vouchContacts is how many contacts' tables decide, by majority. Two may be out of date, or lying.
	vouchContacts = 5
	// MaxSigners bounds a list of them.
	MaxSigners = 4 * vouchRanks
	// vouchReplyBytes holds a status and the usual members.
	vouchReplyBytes = 400
)

// ErrNoRoute means that no peer whose table covers a position answered in time.
var ErrNoRoute = errors.New("overlay: no route")

// Signers returns, from this peer's own table, those who may sign for pos: the first eight members
// there, and those who were in the last two minutes. near is false if the table does not reach so far.
func (rt *router) Signers(pos ring.Position) (signers []peerid.ID, near bool) {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if !rt.near.covers(pos) || rt.tooFar(pos) {
		return nil, false
	}
	return rt.near.signers(pos, vouchMemory), true
}

// Remembers reports whether peers are Signers, or were before they left up to an hour ago.
func (rt *router) Remembers(pos ring.Position, peers []peerid.ID) bool {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if !rt.near.covers(pos) {
		return false
	}
	signers := rt.near.signers(pos, forgetAfter)
	return !slices.ContainsFunc(peers, func(id peerid.ID) bool { return !slices.Contains(signers, id) })
}

// Vouch asks others for the Signers with some tags, and for the rest too if all is set. It returns those that most of five
// contacts name. Where this peer has a table of its own, only most of the replicas that it knows there overrule that.
// It asks however short the upload is, or writers would only come again, so the caller must ration it.
func (rt *router) Vouch(ctx context.Context, pos ring.Position, tags []peerid.Tag, all bool) (vouched []peerid.ID, err error) {
	rt.mu.Lock()
	holders, _ := rt.ownHolders(pos)
	rt.mu.Unlock()
	holders = holders[:min(len(holders), ring.Replicas)]
	method, req := VouchMethod, Vouch{Pos: pos, Only: tags}
	if all {
		method.ReplyBytes, req.Only = vouchReplyBytes, nil
	}
	judges := cmp.Or(len(holders), vouchContacts)
	majority, heard, decided := judges/2+1, 0, false
	ayes, most := map[peerid.ID]int{}, map[peerid.Tag]int{}
	w := walk[[]peerid.ID]{
		rt: rt, pos: pos, class: transport.Membership, want: majority, optional: len(holders) > 0, from: holders,
		take: func(named []peerid.ID) int {
			heard++
			for i, id := range named {
				if slices.Contains(named[:i], id) {
					continue
				}
				if ayes[id]++; ayes[id] == majority {
					vouched = append(vouched, id)
				}
				most[peerid.TagOf(id)] = max(most[peerid.TagOf(id)], ayes[id])
			}
			hopeless := slices.ContainsFunc(tags, func(tag peerid.Tag) bool { return heard-most[tag] > judges-majority })
			if decided = hopeless || peerid.Resolve(tags, vouched) != nil; decided {
				return 0
			}
			return max(majority, heard+1)
		},
		ask: func(ctx context.Context, p peerid.Peer) step[[]peerid.ID] {
			rep, err := ask(ctx, rt, method, p, req, hopTime)
			named := rep.Signers[:min(len(rep.Signers), MaxSigners)]
			return step[[]peerid.ID]{value: named, final: err == nil && rep.Covers, peers: rt.named(rep.Closer)}
		},
	}
	w.run(ctx)
	if err := cmp.Or(ctx.Err(), rt.ctx.Err()); err != nil && !decided {
		return nil, fmt.Errorf("%w: %w", ErrNoRoute, err)
	}
	return vouched, nil
}

func (rt *router) serveVouch(from peerid.Peer, req Vouch) (VouchReply, error) {
	if len(req.Only) > vouchRanks {
		return VouchReply{}, errBadRequest
	}
	rt.mu.Lock()
	defer rt.mu.Unlock()
	rep := VouchReply{Status: rt.near.status(), Covers: rt.near.covers(req.Pos)}
	if !rep.Covers {
		rep.Closer = rt.closer(req.Pos, from.ID)
		return rep, nil
	}
	goneFor := vouchMemory
	if len(req.Only) == 0 {
		goneFor = napMemory
	}
	for _, id := range rt.near.signers(req.Pos, goneFor) {
		if len(rep.Signers) < MaxSigners && (len(req.Only) == 0 || slices.Contains(req.Only, peerid.TagOf(id))) {
			rep.Signers = append(rep.Signers, id)
		}
	}
	return rep, nil
}

// signers returns whom it meets on a walk past vouchRanks members that have been there for a while. Newer ones
// may have pushed a signer out, so they do not count, and those that left the table within goneFor may have signed.
func (t *table) signers(pos ring.Position, now, goneFor time.Duration) (met []peerid.ID) {
	passed, settled := ring.Arc{From: pos - 1, To: pos - 1}, 0
	for i, e := range t.side(pos-1, ahead, 3*vouchRanks) {
		met = append(met, e.Peer.ID)
		if settled += btoi(now-e.since > vouchMemory); settled == vouchRanks || i == 3*vouchRanks-1 {
			passed.To = e.pos
			break
		}
	}
	for _, e := range t.gone {
		if e.left != nil && now-e.left.at < goneFor && passed.Contains(e.left.pos) {
			met = append(met, e.Peer.ID)
		}
	}
	return met
}

// Signers returns those who may sign for pos in a network at rest.
func (r *Roster) Signers(pos ring.Position) (signers []peerid.ID) {
	var reach ring.Position
	for _, m := range r.view.Successors(pos, vouchRanks) {
		signers, reach = append(signers, m.ID), m.Pos-pos
	}
	for e := range r.napping.within(ring.Arc{From: pos - 1, To: pos + reach}) {
		signers = append(signers, e.Peer.ID)
	}
	return signers
}
