package search

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A machine that is paused with its clocks wakes without knowing. Its relays then serve old pages as new, and
// its reader believes them. Only the clock of a peer elsewhere can show that.

func (g *gather) noteClock(route overlay.Route) {
	lead := route.Wall.Sub(g.networkNow())
	g.leads = append(g.leads, lead)
	if g.lag = max(g.lag, lead); lead > wire.MaxLag {
		g.laterClocks++
	} else if lead >= -wire.MaxLag {
		g.onTime = append(g.onTime, route.From.ID)
	}
}

// knownLag is how far the reader's time is behind that of most peers, or of most contacts if it has just been paused.
// One contact's word would let that one make all votes too old.
func (g *gather) knownLag() time.Duration {
	lag := max(g.Link.ClockLag, 0)
	if len(g.leads) == 0 {
		return lag
	}
	return max(lag, slices.Sorted(slices.Values(g.leads))[(len(g.leads)-1)/2])
}

// isTimeBorneOut reports whether a relay's page may be judged by the reader's time. That relay must agree with it, and
// so must a third peer, and half of all who have spoken. Other relays count once a contact has, if any is asked.
func (g *gather) isTimeBorneOut(by pageAnswer) bool {
	onTime, later := slices.Clone(g.onTime), g.laterClocks
	if by.Body.ReaderLags || later > len(onTime) || len(g.given) == 0 && len(g.Routes()) == 0 {
		return false
	}
	for _, a := range g.Relayed() {
		if a.Body.ReaderLags {
			later++
		} else {
			onTime = append(onTime, a.From)
		}
	}
	isThird := func(id peerid.ID) bool { return id != by.From && id != g.Link.Self }
	return later <= len(onTime) && slices.ContainsFunc(onTime, isThird)
}
