package quorum

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// One replica that ignores writers, and two that stall, hold up a set. Most writers meet that set only once, so
// they cannot wait for a grievance to ripen. A fellow that has served them delivers their request instead.

// Enlist has the largest group that has answered alike, if it is no quorum, deliver the request to each of its fellows
// once. It waits until those are late, and leaves alone any that lacks a lease, upload or a quick disk.
func (r *Round[T]) Enlist(alike func(a, b T) bool) {
	endpoint := r.driver.client.Endpoint
	// A request is resent only after two of the usual syncs, and only then does a replica say that it is at work.
	if r.awaitsFor(r.TimeToAnswer() + 2*endpoint.Handling(wire.WriteMethod.Code)) {
		return
	}
	allies, set := r.allies(alike)
	short := func(p peerid.Peer) bool { return endpoint.Short(p.ID) }
	bailiffs := slices.DeleteFunc(slices.Clone(allies), short)
	if len(bailiffs) == 0 || len(allies) >= ring.Quorum || endpoint.Pressed(upload.Posting) {
		return
	}
	for i, p := range r.asked {
		excused := p.declined || short(p.Peer) || p.Answer == nil && endpoint.SlowToStore(p.ID)
		if p.allied != nil || excused || !set.Has(p.ID) || slices.Contains(allies, p.Peer) {
			continue
		}
		if !endpoint.AllowRedundant() {
			return
		}
		to := p.Target
		// An ally may be hostile, so the next round must not choose alike.
		to.Via = bailiffs[(int64(i)+r.Now.UnixMilli())%int64(len(bailiffs))]
		to.Named, to.Sent = set.Name(), r.Now
		p.allied, r.calls = set, append(r.calls, to)
	}
}

// allies returns that group, and the set that it names. Liars name one that the contacts do not bear out.
func (r *Round[T]) allies(alike func(a, b T) bool) (allies []peerid.Peer, set lease.Set) {
	var largest []Answer[T]
	answers := r.Answers()
	for _, first := range answers {
		group := Agreeing(answers, func(a Answer[T]) bool { return a.Set.Same(first.Set) && alike(a.Body, first.Body) })
		vouched := Count(first.Set, func(p peerid.Peer) bool { return r.roster.vouchesFor(p.ID) })
		if len(group) > len(largest) && vouched > ring.Quorum {
			largest, set = group, first.Set
		}
	}
	for _, p := range r.asked {
		if slices.ContainsFunc(largest, p.gave) {
			allies = append(allies, p.Peer)
		}
	}
	return allies, set
}

// takeUp makes a result's request the latest, for a peer that has had two out at once. It reports false if that is of
// no use. A reply names no set if it agrees with its request, so it must not be taken for another's.
func (p *Respondent[T]) takeUp(result *Result[T]) bool {
	to := result.To
	switch served := result.Err == nil && result.Reply.Serving; {
	case !served && to.Via != p.Via:
		return false
	case to.Named == p.allied.Name():
		p.set = p.allied
	case to.Named != p.Named:
		return false
	}
	p.Via, p.Named, p.Sent = to.Via, to.Named, to.Sent
	return true
}

// deliverVia returns the reply that a replica has signed for the fellow of its Target.
func deliverVia[Rep any](ctx context.Context, c *Client, code uint8, to Target, request any) (wire.Reply[Rep], error) {
	summons, err := summonsFor(to.Peer, code, request)
	if err != nil {
		return wire.Reply[Rep]{}, err
	}
	summons.Early = true
	return summon[Rep](ctx, c, to.Via, summons)
}
