package overlay

import (
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/upload"
)

const (
	// gaugePartners is how many contacts a round of measuring may ask. Any two of them prove a link.
	gaugePartners = 8
	// A member whose link allows under leaveBelow of the usual budget stops storing, until it allows returnFrom.
	leaveBelow, returnFrom = 0.25, 0.5
	// A link is measured at most this often, by a member and by a peer that stores nothing.
	regaugeAsMember, regaugeAsClient = time.Minute, 5 * time.Minute
	// repairTime is how long the sets of a member that has gone may take to have five copies again.
	repairTime = time.Minute
)

// uplink is the state of finding out whether our link can carry a member's answers.
type uplink struct {
	// gauging and timing are set while its width and its delay are in doubt.
	gauging, timing  bool
	tooThin, tooSlow bool
	heard            []heardLink
}

func (u *uplink) isUnfit() bool { return u.tooThin || u.tooSlow }

// gaugeIfInDoubt has the link measured as soon as it loses or delays many messages.
// A flood also holds up the next call of this.
func (o *Overlay) gaugeIfInDoubt() {
	o.ep.AfterDoubt(func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		if !o.uplink.gauging && o.storing() {
			o.uplink.gauging = o.tasks.TryGo(o.keepGauging)
		}
	})
}

// keepGauging returns once the link carries the whole budget.
func (o *Overlay) keepGauging() {
	for lowered := true; lowered && o.ctx.Err() == nil; {
		reading := o.gauge()
		lowered = reading.Lowered
		o.mu.Lock()
		if reading.OfUsual >= returnFrom || o.size() <= ring.Replicas {
			o.setUnfit(&o.uplink.tooThin, false)
		}
		stores := o.storing()
		o.mu.Unlock()
		o.liveBy(reading, stores)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.uplink.gauging = false
}

// gauge measures the link until the budget fits it, or there is no sign that it does not.
func (o *Overlay) gauge() upload.Reading {
	for round := 0; ; round++ {
		reading := o.ep.GaugeLink(o.ctx, o.drawPartners(gaugePartners))
		if reading.Settled || !reading.Lowered || !async.Sleep(o.ctx, backoff(upkeepPause, upkeepTime, round)) {
			return reading
		}
	}
}

// liveBy acts on a reading until the next is due. One without proof holds only while the link passes no pair.
func (o *Overlay) liveBy(reading upload.Reading, stores bool) {
	lasts := regaugeAsClient
	if stores {
		lasts = regaugeAsMember
	}
	passes := func(p peerid.Peer) bool { return o.ep.PassesPair(o.ctx, p) }
	for due := time.Now().Add(lasts); time.Now().Before(due); {
		if stores && reading.Settled && reading.OfUsual < leaveBelow {
			o.leaveIfSpared(&o.uplink.tooThin)
		}
		if !async.Sleep(o.ctx, min(upkeepTime, time.Until(due))) ||
			reading.Lowered && !reading.Proven && slices.ContainsFunc(o.drawPartners(1), passes) {
			return
		}
	}
}

func (o *Overlay) drawPartners(n int) []peerid.Peer {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.contacts.sample(o.rng, n)
}

// leaveIfSpared sets one of the uplink's reasons to store nothing, and reports whether it has.
func (o *Overlay) leaveIfSpared(reason *bool) bool {
	fellows := o.settledFellows()
	if fellows == nil {
		return false
	}
	spared := o.allStay(fellows)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.baseline().EndFarewell()
	o.setUnfit(reason, spared)
	return spared
}

// allStay begins a farewell, and reports whether every fellow stores and has not begun one earlier.
// A whole census would not get out through a thin link in time.
func (o *Overlay) allStay(fellows []peerid.Peer) bool {
	since := o.clock.Now().UnixMilli()
	if o.beginFarewell(since, standing.Duties{}, standing.Whole) == nil {
		return false
	}
	stays := make([]bool, len(fellows))
	var asking sync.WaitGroup
	for i, p := range fellows {
		asking.Go(func() {
			rep, err := ask(o.ctx, o.router, DigestMethod, p, Digest{Ballot: &Ballot{Farewell: true}}, upkeepTime)
			stays[i] = err == nil && rep.Vote != standing.Vote{} && (rep.Vote.Stopping == 0 || rep.Vote.Stopping > since)
		})
	}
	asking.Wait()
	return !slices.Contains(stays, false)
}

// settledFellows returns this member's fellow replicas, or nil if one has lately gone or no member can be spared.
func (o *Overlay) settledFellows() (fellows []peerid.Peer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.own.member || len(o.table.live) <= ring.Voters || !o.canSpareOne() {
		return nil
	}
	near, now := o.table.nearArc(ring.Replicas-1), o.clock.Elapsed()
	for _, e := range o.table.gone {
		if near.Contains(e.pos) && now-e.since < repairTime {
			return nil
		}
	}
	for _, e := range o.table.around(o.self.Pos, ring.Replicas-1) {
		fellows = append(fellows, e.Peer)
	}
	return fellows
}

func (o *Overlay) setUnfit(reason *bool, holds bool) {
	if *reason != holds {
		*reason = holds
		o.log.Info("measured whether this peer's link is good enough to store shards", "enough", !o.uplink.isUnfit())
		o.followVerdict()
	}
}
