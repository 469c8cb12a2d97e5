package relay

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// feed keeps one topic fresh. A root makes a page each tick, and any other relay streams those of its parents.
type feed struct {
	*Relay
	*topic
	place

	// heard are the lanes that contacts last named.
	heard []shard.Handover
	// stalled says that the last search found no post of its own tick, nor that there is none.
	stalled bool

	// endStream is set while requests stand.
	endStream func()
}

// demand reports whether a topic's feed has only just begun.
func (r *Relay) demand(t *topic) (cold bool) {
	unfed, since := t.noteRequest()
	if unfed {
		r.workers.Go(func() { r.keepFresh(t) })
	}
	return time.Since(since) < coldWait
}

// keepFresh takes a turn now, and then at each tick for as long as a topic is in demand.
func (r *Relay) keepFresh(t *topic) {
	f := &feed{Relay: r, topic: t}
	defer f.setStream(false)
	r.workers.Go(func() { r.Reader.HoldersOf(r.ctx, t.home) }) // or the first votes would wait for that at every level
	for began := time.Now(); ; {
		f.takeTurn()
		// A flare's first turn may find its home flooded, and its lanes not yet open.
		if f.root && time.Since(began) < idleTicks*hot.Tick && !f.newest().isProven(f.Verifier.Now()) {
			if async.Sleep(r.ctx, oneWave/2) {
				continue
			}
		}
		if !async.Sleep(r.ctx, f.untilNext()) || !t.spendCredit() {
			return
		}
	}
}

// untilNext returns the pause until the next tick. Queries have different ticks, to even out the load.
func (f *feed) untilNext() time.Duration {
	phase := time.Duration(wire.QueryOf(f.home, f.filter))
	return hot.Tick - (time.Duration(f.Verifier.Now().UnixNano())-phase)%hot.Tick
}

func (f *feed) takeTurn() {
	f.place = f.placeFor(f.relayKey)
	if f.top != f.innerTop && f.newest() == nil {
		f.setStream(true) // while it looks for lanes
	}
	f.setStream(!f.root || !f.makesPage())
}

// makesPage is a root's turn. One of the outer tree spares the home, so it reports false unless the lanes will do.
func (f *feed) makesPage() bool {
	if f.top == f.innerTop && f.claim(f.inDemand.Load()) == forTopic && !f.mayRead(forTopic) {
		return true // a poll costs as much upload as a read
	}
	last, lanes, inner := f.newest(), f.expectedLanes(), f.top == f.innerTop
	signed := make(chan bool, 1)
	poll := func() {
		page := f.pollHolders(last, len(lanes) > 0)
		if page.IsSigned() || len(page.Matches) > 0 {
			f.offer(page, f.Verifier.Now())
		}
		signed <- page.IsSigned()
	}
	// If no writer has been seen, its own sample will probably fall short, and the holders must then read every lane.
	seemsSilent := len(lanes) > 0 && !f.heat.isRecent(subject{home: f.home.Home})
	pollsAtOnce := inner && seemsSilent && !last.isProven(f.Verifier.Now())
	if pollsAtOnce {
		f.workers.Go(poll)
	}
	// Lanes outlast a term's heat. While the holders' votes come, only they need read those.
	if len(lanes) > 0 && (f.stalled || !last.isSigned()) || inner && last.turnsOver(hot.Tick, f.Verifier.Now()) {
		page := f.search(last, lanes)
		if page.isProven(f.Verifier.Now()) {
			f.offer(page.Page, f.Verifier.Now())
		}
		if page.isBrisk(f.Verifier.Now()) {
			return true
		}
	}
	if !inner {
		f.stalled = !f.newest().isSigned()
		return false
	}
	if !pollsAtOnce {
		poll()
	}
	f.stalled = !async.Receive(f.ctx, signed)
	return true
}

func (f *feed) setStream(on bool) {
	switch {
	case on && f.endStream == nil:
		f.endStream = f.startStream(f.topic)
	case !on && f.endStream != nil:
		f.endStream()
		f.endStream = nil
	}
}

// search looks for a page that proves itself. If a whole one comes each tick, the last ones can follow it.
func (f *feed) search(last *relayPage, lanes []shard.Handover) *relayPage {
	order := f.commission(f.topic)
	order.Lanes, order.LanesAtOnce = lanes, livelyLanes
	order.Held = last.worthHolding(f.Verifier.Now())
	// Lanes take over a page of posts in a tick, though the few that are read may not show that.
	if !f.isLong() && (last.fillsWithin(hot.Tick) || len(order.Lanes) > 0 && last.fillsWithin(leastLife)) {
		order.Want = api.DefaultLimit
		if f.Endpoint.Strained() && last.fillsWithin(2*hot.Tick/3) {
			order.LanesAtOnce /= 2
		}
	} else if !f.isLong() && last == nil {
		order.Want = api.DefaultLimit // many do this at once, and a crowd waits
	}
	report := f.Reader.Commissioned(f.ctx, order)
	f.stalled = !report.Finished || !report.Sure || hot.Age(report.AsOf) > hot.NotYetDue
	return f.pageOf(report.Page)
}

// livelyLanes is how many lanes fill a page of a term that has them.
const livelyLanes = 4

// expectedLanes returns those that a root reads before the home. One that notices do not reach, or that may have
// missed one, asks the home's contacts as a writer does, since the home may be too busy to say.
func (f *feed) expectedLanes() []shard.Handover {
	if f.home.Content() == shard.Posts && (f.top != f.innerTop || f.stalled || len(f.heard) > 0) {
		f.heard = f.askForLanes()
	}
	return slices.Concat(f.Notices.LanesInUse(f.home.Home), f.heard)
}

// askForLanes returns the lanes of new posts on which two contacts agree, or those heard before if no two do in time.
// Neighbours miss a notice together. So a root that has cause to expect lanes is not told by two that there are none,
// and one that is stalled asks more contacts than it has fellow roots.
func (f *feed) askForLanes() []shard.Handover {
	ctx, cancel := context.WithTimeout(f.ctx, 2*f.Endpoint.LateRTT())
	defer cancel()
	// It names the start of the range, since contacts would count a later time as a new post.
	errand := wire.Errand{Write: shard.EpochAt(posting.OrderAt(f.Verifier.Now())).Start}
	how := overlay.RouteOptions{Class: transport.Search, Note: wire.EncodeNote(errand), Paths: hot.Paths}
	heard := shard.Covering(f.heard, errand.Write)
	if f.stalled && len(heard) == 0 {
		how.Paths += roots
	}
	var named [][]shard.Handover
	for route := range f.Overlay.Route(ctx, f.home.Home, how) {
		lanes := shard.Covering(wire.DecodeNote[wire.Advice](route.Note).Lanes, errand.Write)
		if len(lanes) == 0 && (f.stalled || len(f.heard) > 0) {
			continue
		}
		lanes = lanes[:min(len(lanes), 1)]
		if slices.ContainsFunc(named, func(other []shard.Handover) bool { return slices.Equal(other, lanes) }) {
			return lanes
		}
		named = append(named, lanes)
	}
	return heard
}
