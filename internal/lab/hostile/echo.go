package hostile

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// echoHandovers backs a hand-over that only a few honest replicas have, so that writers follow it,
// and shows it to nobody else. What is written there is lost unless the other replicas copy it.
func echoHandovers() []trick {
	rare := newTable[shard.Shard, []shard.Handover]()
	look := every(time.Second, func(ctx context.Context, a *agent) {
		// Only a shard that has handed something over is likely to have a rival.
		for _, s := range a.targets.Keys() {
			if a.holdsHandover(s) {
				rare.Add(s, a.rareHandovers(ctx, s))
			}
		}
	})
	redirect := func(s shard.Shard, order uint64, honest func() (wire.Reply[wire.Written], error)) (wire.Reply[wire.Written], error) {
		known, _ := rare.Get(s)
		if echoed := shard.Covering(known, order); len(echoed) > 0 {
			return wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Redirected, Handovers: echoed}}, nil
		}
		return honest()
	}
	write := func(c writeCall) (wire.Reply[wire.Written], error) {
		record, err := posting.Parse(c.request.Body.Record)
		if err != nil {
			return c.honest()
		}
		return redirect(c.request.Body.Shard, record.ID.Order(), c.honest)
	}
	offer := func(c offerCall) (wire.Reply[wire.Written], error) {
		return redirect(c.request.Body.Shard, c.request.Body.Record.Order(), c.honest)
	}
	hide := func(c fetchCall) (wire.Fetched, error) {
		fetched, err := c.honest()
		fetched.Entries = slices.DeleteFunc(fetched.Entries, func(stocked wire.Stocked) bool {
			e, err := stocked.Entry()
			return err == nil && e.Record == nil
		})
		return fetched, err
	}
	return slices.Concat(look, withholdPages(lostHandovers()), []trick{
		on(wire.WriteMethod, write), on(wire.OfferMethod, offer), on(wire.FetchMethod, hide), on(wire.PullMethod, hide),
	})
}

func (a *agent) holdsHandover(s shard.Shard) (held bool) {
	from, to := shard.KeyAt(s.Position(), shard.Top().Next()), shard.KeyAt(s.Position(), posting.LastAt(math.MaxUint64))
	_ = a.captive.Config.Store.View(func(tx store.Reader) error { // a closed store holds nothing
		tx.Ascend(store.Postings, from[:], to[:], func(_, _ []byte) bool { held = true; return false })
		return nil
	})
	return held
}

// rareHandovers returns those that some of a shard's honest replicas show, and others lack.
func (a *agent) rareHandovers(ctx context.Context, s shard.Shard) (rare []shard.Handover) {
	shown, pages := map[shard.Handover]int{}, 0
	for _, m := range a.Overlay.View().Successors(s.Position(), ring.Replicas) {
		if a.member(m.ID) != nil {
			continue
		}
		reply, err := ask(ctx, a, wire.ReadMethod, m.Peer, wire.Request[wire.Read]{Body: wire.Read{Shard: s, High: shard.Top()}})
		if err == nil && reply.Serving {
			pages++
			for _, h := range reply.Body.Handovers {
				shown[h]++
			}
		}
	}
	for h, n := range shown {
		if n < pages {
			rare = append(rare, h)
		}
	}
	return rare
}
