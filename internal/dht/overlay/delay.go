package overlay

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
)

// A member whose answers come too late to count takes the place of one that would be in time, so it stops storing.
// Its own round trips cannot tell a slow link from a slow network, so other members say whether theirs are slow too.

const (
	// tooSlow is a round trip that leaves a search no time for a second. From half of it on, a peer says that it is slow.
	tooSlow = 600 * time.Millisecond
	// Of the last linksHeard members, at most slowLinks may say so.
	linksHeard, slowLinks = 16, 4
	// slowFor outlasts the late answers that follow a pause of this peer.
	slowFor = 5 * time.Second
)

// heardLink is what a member has said of its round trips.
type heardLink struct {
	of   peerid.ID
	slow bool
}

// noteLink takes a member's status. It needs o.mu.
func (o *Overlay) noteLink(from peerid.ID, s Status) {
	u := &o.uplink
	if o.ep.TypicalRTT() < tooSlow { // what others said before this peer slowed does not show that they have not
		u.heard = u.heard[:0]
		return
	}
	u.heard = slices.DeleteFunc(u.heard, func(l heardLink) bool { return l.of == from })
	if u.heard = append(u.heard, heardLink{from, s.Slow}); len(u.heard) > linksHeard {
		u.heard = slices.Delete(u.heard, 0, 1)
	}
	if !u.timing && o.own.member && o.isSlowAlone() {
		u.timing = o.tasks.TryGo(o.stayAwayWhileSlow)
	}
}

// isSlowAlone leaves out a peer that is short of upload: its queues may be those of a crowd that needs it.
// It needs o.mu.
func (o *Overlay) isSlowAlone() bool {
	if o.ep.TypicalRTT() < tooSlow || o.ep.ShortOfUpload() {
		return false
	}
	quick := 0
	for _, l := range o.uplink.heard {
		quick += btoi(!l.slow)
	}
	return quick >= linksHeard-slowLinks
}

// stayAwayWhileSlow leaves as a member on a thin link does. A link that jumps would bring it back at each lull,
// so it then looks again only after some minutes.
func (o *Overlay) stayAwayWhileSlow() {
	isStillSlow := func() bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		return o.isSlowAlone()
	}
	for pause := slowFor; async.Sleep(o.ctx, pause) && isStillSlow(); {
		if o.leaveIfSpared(&o.uplink.tooSlow) {
			pause = regaugeAsClient
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.uplink.timing = false
	o.setUnfit(&o.uplink.tooSlow, false)
}
