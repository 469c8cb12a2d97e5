package replica

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot/handover"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const questionsAtOnce = 16

// offered notes that a partner has a hand-over, and reports whether it is now to be copied. e then has the best seal.
func (k *handoverKeeper) offered(e *shard.Entry, from peerid.ID, in *stretch) (bool, error) {
	e.Seal = k.verified(e.Shard, e.Handover, e.Seal, idsOf(k.holdersOf(in)))
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	if k.r.partners[from] == nil {
		return false, nil
	}
	proven, err := k.offers.Offer(*e, from, k.viewOf(in), k.r.Clock.Elapsed())
	k.anyDisputed.Store(k.offers.AnyDisputed())
	if k.inquiring.Raise(); proven != nil {
		*e = *proven
	}
	return proven != nil, err
}

func (k *handoverKeeper) viewOf(in *stretch) handover.View {
	return handover.View{
		Stranger: !in.Rooted, Absent: in.BrokenUntil != 0, Small: k.isSmallNetwork(), Replicas: idsOf(replicasOf(in)),
	}
}

// isSmallNetwork reports whether every member is near enough to report on every stretch.
func (k *handoverKeeper) isSmallNetwork() bool {
	return len(k.r.Overlay.View().Members) <= witnessRanks
}

func (k *handoverKeeper) serveSealed(_ context.Context, from peerid.Peer, sealed wire.Sealed) (none struct{}, _ error) {
	e := shard.Entry{Shard: sealed.Shard, Handover: sealed.Handover, Seal: sealed.Seal}
	if len(e.Seal) != ring.Quorum || !k.r.table.Load().lists(from.ID) {
		return none, errNoHolder
	}
	wanted, err := k.r.examine(&e, e.Key(), from.ID, k.r.table.Load())
	if err != nil || !wanted {
		return none, err
	}
	return none, k.r.keep([]shard.Entry{e}, false)
}

// renewed follows a renewal of the stretch. It needs Replica.mu.
func (k *handoverKeeper) renewed(s *stretch) {
	if s.Partial() || len(s.roll.ask) > 0 {
		k.urge(s)
	} else {
		k.offers.Renewed(s.span, s.AsOf)
	}
}

// urge says that a stretch has no whole lease without the partners that make offers. It needs Replica.mu.
func (k *handoverKeeper) urge(s *stretch) {
	if k.offers.AnyOpen() && k.offers.Urge(s.span, k.viewOf(s), k.r.Clock.Elapsed()) {
		k.r.wake.Raise()
	}
}

// inquireAsNeeded asks the holders about offers for as long as there are any.
func (k *handoverKeeper) inquireAsNeeded() {
	for {
		if !async.Await(k.r.ctx, k.inquiring) {
			return
		}
		if !async.Sleep(k.r.ctx, handover.AskEvery) {
			return
		}
		var asking errgroup.Group
		asking.SetLimit(questionsAtOnce)
		for _, q := range k.questions() {
			asking.Go(func() error { return k.inquire(q) })
		}
		if err := asking.Wait(); err != nil {
			k.r.Log.Debug("cannot store a neighbour's hand-over", "error", err)
		}
	}
}

func (k *handoverKeeper) questions() []*wire.Endorse {
	k.r.mu.Lock()
	defer k.r.mu.Unlock()
	t, now := k.r.table.Load(), k.r.Clock.Elapsed()
	heeds := func(id peerid.ID, at ring.Position) bool { return k.r.partners[id] != nil && t.at(at) != nil }
	if k.offers.Tidy(heeds, now) {
		k.inquiring.Raise()
	}
	k.settleDisputes()
	return k.offers.Questions(now)
}

func (k *handoverKeeper) inquire(q *wire.Endorse) error {
	in := k.r.table.Load().at(q.Shard.Position())
	if in == nil {
		return nil
	}
	answers := k.gather(k.holdersOf(in), *q, callTimeout)
	k.r.mu.Lock()
	proven := k.offers.Hear(q, answers, k.viewOf(in), k.r.Clock.Elapsed())
	k.anyDisputed.Store(k.offers.AnyDisputed())
	k.r.mu.Unlock()
	defer k.r.wake.Raise()
	return k.r.keep(proven, false)
}
