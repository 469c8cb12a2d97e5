package replica

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/hot/handover"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var errNoHolder = errors.New("only a shard's holders and their neighbours deal with its hand-overs")

// propose makes a hand-over if a quorum of the shard's replicas signs it.
func (k *handoverKeeper) propose(s shard.Shard, h shard.Handover) bool {
	in := k.r.table.Load().at(s.Position())
	if in == nil {
		return false
	}
	replicas := replicasOf(in)
	seal := k.gather(replicas, wire.Endorse{Shard: s, Handovers: []shard.Handover{h}}, k.r.fellowPatience())[0].Seal
	if len(seal) < ring.Quorum {
		return false
	}
	for _, fellow := range slices.DeleteFunc(replicas, func(p peerid.Peer) bool { return p.ID == k.r.self }) {
		k.r.workers.Go(func() {
			sealed := wire.Sealed{Shard: s, Handover: h, Seal: seal}
			_, _ = callWithin(k.r.ctx, k.r.Endpoint, wire.SealedMethod, fellow, sealed) // or else its next poll brings it
		})
	}
	err := k.r.keep([]shard.Entry{{Shard: s, Handover: h, Seal: seal}}, false)
	if err != nil {
		k.r.Log.Warn("cannot store a hand-over", "error", err)
	}
	return err == nil
}

// gather asks some peers to sign hand-overs, until each has a quorum or all have answered or are late.
func (k *handoverKeeper) gather(peers []peerid.Peer, request wire.Endorse, patience time.Duration) []handover.Answer {
	type endorsed struct {
		wire.Endorsed
		by peerid.ID
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(k.r.ctx, patience)
	defer cancel()
	present := k.presentHolders(request.Shard.Position())
	replies := async.FanOut(async.In(&calls), peers, func(p peerid.Peer) endorsed {
		reply, err := wire.EndorseMethod.Call(ctx, k.r.Endpoint, p, request)
		if err != nil { // it may be a witness that is busy, so nothing is believed until it answers or is evicted
			reply.Witness = present.Has(p.ID)
		}
		return endorsed{reply, p.ID}
	})
	answers := make([]handover.Answer, len(request.Handovers))
	unsealed := func(a handover.Answer) bool { return len(a.Seal) < ring.Quorum }
	for left := len(peers); left > 0 && slices.ContainsFunc(answers, unsealed); left-- {
		reply := <-replies
		for i, h := range request.Handovers {
			var seal shard.Seal
			if n := slices.IndexFunc(reply.Signed, func(s wire.SignedHandover) bool { return int(s.Index) == i }); n >= 0 {
				seal = shard.Seal{{Signer: reply.by, Signature: reply.Signed[n].Signature}}
			}
			answers[i].Denied = answers[i].Denied || reply.Witness && seal == nil
			answers[i].Seal = append(answers[i].Seal, k.verified(request.Shard, h, seal, []peerid.ID{reply.by})...)
		}
	}
	return answers
}

// verified returns the true signatures of some peers in a seal.
func (k *handoverKeeper) verified(s shard.Shard, h shard.Handover, seal shard.Seal, by []peerid.ID) shard.Seal {
	return slices.DeleteFunc(seal, func(e shard.Endorsement) bool {
		return !slices.Contains(by, e.Signer) ||
			!network.Verify(e.Signer[:], s.SealMessage(k.r.Rules.ID(), h), e.Signature[:])
	})
}

func (k *handoverKeeper) serveEndorse(_ context.Context, from peerid.Peer, ask wire.Endorse) (wire.Endorsed, error) {
	s, in := ask.Shard, k.r.table.Load().at(ask.Shard.Position())
	switch {
	case len(ask.Handovers) > wire.MaxEndorsed:
		return wire.Endorsed{}, transport.ErrTooLarge
	case !s.Valid() || !k.r.nearby(from):
		return wire.Endorsed{}, errNoHolder
	case in == nil:
		return wire.Endorsed{}, nil
	}
	endorsed := wire.Endorsed{Witness: in.Rooted && in.BrokenUntil == 0 && in.held()}
	// Proposals come singly, and judging one may take a scan of the shard.
	proposed := len(ask.Handovers) == 1 && slices.Contains(idsOf(replicasOf(in)), from.ID)
	for i, h := range ask.Handovers {
		if s.Allows(h) && (k.holds(s, h) || proposed && k.callsFor(s, h, in)) {
			signature := s.Endorse(k.r.Rules.ID(), h, k.r.Key).Signature
			endorsed.Signed = append(endorsed.Signed, wire.SignedHandover{Index: uint8(i), Signature: signature})
		}
	}
	return endorsed, nil
}

func (k *handoverKeeper) holds(s shard.Shard, h shard.Handover) bool {
	value, _ := k.r.stored(shard.KeyAt(s.Position(), shard.HandoverID(h)))
	return value != nil && value.Shard(s.Position()) == s
}

// callsFor reports whether our own records or traffic bear out a new hand-over.
func (k *handoverKeeper) callsFor(s shard.Shard, h shard.Handover, in *stretch) bool {
	if h.Width > 0 {
		return k.callsForLanes(s, h)
	}
	c, err := k.contentsOf(s)
	return err == nil && in.Fresh(k.r.Clock.Elapsed()) && c.CallsFor(h)
}

// handoversOf returns all of a shard's, latest end first.
func (k *handoverKeeper) handoversOf(s shard.Shard) []shard.Handover {
	return k.r.handoversBetween(s, 0, math.MaxUint64)
}

// replicasOf returns those of the sets that a stretch names or has yet to retire.
func replicasOf(in *stretch) (replicas []peerid.Peer) {
	for _, set := range slices.Concat([]lease.Set{in.Named}, in.Open, in.Owed) {
		replicas = withPeers(replicas, set.Replicas()...)
	}
	return replicas
}

// presentHolders returns the replicas and standbys that the view gives.
func (k *handoverKeeper) presentHolders(at ring.Position) (holders lease.Set) {
	for _, m := range k.r.Overlay.View().Successors(at, window) {
		holders = append(holders, m.Peer)
	}
	return holders
}

// holdersOf adds the replicas of the sets that a stretch has yet to retire.
func (k *handoverKeeper) holdersOf(in *stretch) []peerid.Peer {
	return withPeers(k.presentHolders(in.Hi), replicasOf(in)...)
}

func withPeers(peers []peerid.Peer, more ...peerid.Peer) []peerid.Peer {
	for _, p := range more {
		if !lease.Set(peers).Has(p.ID) {
			peers = append(peers, p)
		}
	}
	return peers
}

func idsOf(peers []peerid.Peer) []peerid.ID {
	ids := make([]peerid.ID, len(peers))
	for i, p := range peers {
		ids[i] = p.ID
	}
	return ids
}
