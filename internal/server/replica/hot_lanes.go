package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot/handover"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// lanesToConfirm more are counted before a term gets more. A short look holds three whole seconds at most.
	lanesToConfirm = 3
	// writeLag is how long it takes most posts to arrive.
	writeLag     = 700 * time.Millisecond
	maxWarmHomes = 256
	// leastWaitForContacts keeps a quick link from turning to the home because one contact is slow.
	leastWaitForContacts = 500 * time.Millisecond
	// controlClass is that of the few small requests on which a hot term's writes depend. As writes,
	// they would be turned away just when they are needed.
	controlClass = transport.Search
)

// noteWrite counts a post that has been stored by any way, or turned away for lack of upload. Counting only the
// writes that it took, an overloaded home would find the term cool.
func (k *handoverKeeper) noteWrite(e *shard.Entry) {
	if e.Record.Kind != posting.Post || !k.r.recent(e.Record.ID) {
		return
	}
	if e.Shard.LaneBits > 0 {
		k.r.Notices.NoteLane(e.Shard)
	}
	if !e.Shard.IsHome() {
		return
	}
	pressed := k.r.Endpoint.Pressed(upload.Storing)
	k.heat.with(e.Shard.Home, func(w *handover.Heat) {
		if w.Note(wire.RefOf(e.Record.ID, e.Record.Sum), pressed, k.r.Clock.Now()) {
			k.flaring.add(e.Shard, 0)
		}
	})
}

// noteRedirected counts a post that comes before its writer has heard of a term's new lanes.
// Only those tell a flare from a burst in time.
func (k *handoverKeeper) noteRedirected(e *shard.Entry) {
	if !e.Shard.IsHome() {
		return
	}
	var early bool
	k.heat.with(e.Shard.Home, func(w *handover.Heat) { early = w.JustSpread(k.r.Clock.Now()) })
	if early && k.r.Verifier.Verify(e.Record) == nil {
		k.noteWrite(e)
	}
}

// flare proposes lanes for a hot home. If the fellows do not agree yet, its next post brings it back.
func (k *handoverKeeper) flare(home shard.Shard) (again time.Duration) {
	now := k.r.Clock.Now()
	held := k.r.handoversAt(home, posting.OrderAt(now))
	var lanes shard.Handover
	var wanted bool
	closed := k.folds.closedAmong(home, held)
	if k.heat.with(home.Home, func(w *handover.Heat) { lanes, wanted = w.Flare(held, closed, now) }); wanted {
		k.propose(home, lanes)
	}
	return 0
}

// callsForLanes reports whether our own sight bears out a fellow's proposal to open or close some.
func (k *handoverKeeper) callsForLanes(s shard.Shard, h shard.Handover) (does bool) {
	if h.IsClosure() {
		return h.Range.Start >= k.closings.agreed(s)
	}
	held := k.handoversOf(s)
	closed := k.folds.closedAmong(s, held)
	k.heat.with(s.Home, func(w *handover.Heat) { does = w.CallsFor(h, held, closed, k.r.Clock.Now()) })
	return does
}

// noteLanes follows the storing of a hand-over of lanes.
func (k *handoverKeeper) noteLanes(home shard.Shard, lanes shard.Handover) {
	if now := k.r.Clock.Now(); lanes.Range.Contains(posting.OrderAt(now)) {
		k.heat.with(home.Home, func(w *handover.Heat) { w.Spread(now) })
	}
	k.attest(home, lanes)
}

// attest tells a home's contacts of lanes that we have on disk, so that writers skip the home.
func (k *handoverKeeper) attest(home shard.Shard, h shard.Handover) {
	if h.LaneBits > 0 && k.r.RoleAt(home.Home).Reads {
		k.r.Notices.Attest(wire.Heat{Home: home.Home, Lanes: h})
	}
}

// noticed asks a home's contacts for some lanes. Either verdict takes a quorum of them, or our own board.
func (k *handoverKeeper) noticed(ctx context.Context, home shard.Shard, h shard.Handover) (borneOut, denied bool) {
	ctx, cancel := context.WithTimeout(ctx, max(2*k.r.Endpoint.LateRTT(), leastWaitForContacts))
	defer cancel()
	how := overlay.RouteOptions{Class: controlClass, Note: wire.EncodeNote(wire.Errand{Write: h.Range.Start}), Paths: ring.Replicas}
	if slices.Contains(k.r.Notices.Lanes(home.Home), h) {
		return true, false
	}
	var these, others int
	for route := range k.r.Overlay.Route(ctx, home.Home, how) {
		if lanes := wire.DecodeNote[wire.Advice](route.Note).Lanes; slices.Contains(lanes, h) {
			these++
		} else if len(lanes) > 0 {
			others++
		}
		if these == ring.Quorum {
			return true, false
		}
	}
	return false, these == 0 && others >= ring.Quorum
}

// watchLanes measures a hot term by its lanes, and proposes those that it needs next.
func (k *handoverKeeper) watchLanes(home shard.Shard, held []shard.Handover) (again time.Duration) {
	now := k.r.Clock.Now()
	if handover.LanesAt(held, posting.OrderAt(now)).LaneBits == 0 {
		return 0
	}
	for _, h := range held {
		if h.Range.Last() >= posting.OrderAt(now) {
			k.attest(home, h)
		}
	}
	var watch handover.Watch
	k.heat.with(home.Home, func(w *handover.Heat) { watch = w.Watch(held, now) })
	sight := handover.Sight{Short: watch.IfShort > watch.Lanes.LaneBits && k.areShort(home, watch.Lanes)}
	if !sight.Short {
		sight.Rate, sight.Counted = k.measure(home, watch.Lanes, watch.Look)
	}
	var needed []shard.Handover
	k.heat.with(home.Home, func(w *handover.Heat) { needed = w.Saw(watch, sight, k.r.Clock.Now()) })
	for _, lanes := range needed {
		k.propose(home, lanes)
	}
	return watch.Again
}

// areShort reports whether a lane is short of upload, and one of three others too. One alone may share its replicas with a busier shard.
func (k *handoverKeeper) areShort(home shard.Shard, lanes shard.Handover) bool {
	children := home.Children(lanes)
	drawn := k.r.Rand.Perm(len(children))
	isShort := func(lane int) bool { return k.r.ShortOfUpload(k.r.ctx, children[lane], controlClass) }
	if !isShort(drawn[0]) {
		return false
	}
	var confirmed atomic.Bool
	var asking sync.WaitGroup
	for _, lane := range drawn[1:min(len(drawn), 1+lanesToConfirm)] {
		asking.Go(func() { confirmed.CompareAndSwap(false, isShort(lane)) })
	}
	asking.Wait()
	return confirmed.Load()
}

// measure returns a term's rate over the latest span of orders, as its lanes have seen it.
func (k *handoverKeeper) measure(home shard.Shard, lanes shard.Handover, span uint64) (rate float64, ok bool) {
	last := posting.OrderAt(k.r.Clock.Now().Add(-writeLag))
	if last < lanes.Range.Start+span {
		return 0, false
	}
	children := home.Children(lanes)
	return sampleRate(k.limits, lanes.LaneBits, k.r.Rand, func(lane int) (float64, bool) {
		pages := k.r.Survey(k.r.ctx, children[lane], last-span+1, last, controlClass, nil)
		if pages == nil {
			return 0, false
		}
		slices.SortFunc(pages, func(a, b wire.Page) int { return int(a.Scanned) - int(b.Scanned) })
		return float64(pages[len(pages)/2].Scanned) / (float64(span) / 1e6), true
	})
}

// sampleRate estimates a term's rate from that of one lane. If that calls for more lanes, others must be as busy:
// posts that are dated in whole seconds crowd a few, and no number of lanes would part them.
func sampleRate(l shard.Limits, bits uint8, rng *rand.Rand, rateIn func(lane int) (float64, bool)) (float64, bool) {
	order := rng.Perm(1 << bits)
	termRate := func(lane int) (float64, bool) {
		rate, ok := rateIn(lane)
		return rate * float64(len(order)), ok
	}
	rate, ok := termRate(order[0])
	if rate <= l.LanesRate(bits) {
		return rate, ok
	}
	others := make([]float64, min(lanesToConfirm, len(order)-1))
	var asking sync.WaitGroup
	for i := range others {
		asking.Go(func() {
			others[i] = rate // a lane that is too busy to answer is no argument against more
			if other, ok := termRate(order[1+i]); ok {
				others[i] = other
			}
		})
	}
	asking.Wait()
	return max(min(rate, slices.Min(others)), l.LanesRate(bits)), true
}
