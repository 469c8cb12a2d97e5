package search

import (
	"slices"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/wire"
)

// A machine that is paused with its clocks wakes without knowing. Its relays then serve old pages as new, and
// its reader believes them. Only the clock of a peer elsewhere can show that.

func (g *gather) noteClock(route overlay.Route) {
	if lead := route.Wall.Sub(g.networkNow()); lead > wire.MaxLag {
		g.laterClocks++
	} else if lead >= -wire.MaxLag {
		g.onTime = append(g.onTime, route.From.ID)
	}
}

// timeSeconded reports whether a third peer agrees with the reader's time,
// since a relay's clock may have been stopped along with its own.
// A relay need not wait for that: its readers judge its page by their own time.
func (g *gather) timeSeconded(relay peerid.ID) bool {
	isThird := func(id peerid.ID) bool { return id != relay && id != g.Link.Self }
	return g.forOthers || slices.ContainsFunc(g.onTime, isThird) ||
		slices.ContainsFunc(g.Respondents(), func(p *pagePeer) bool { return hasAnswered(p) && isThird(p.ID) })
}

// timeDisputed reports whether a replica or relay, or most of the contacts so far, say that the reader's time lags.
// No page then proves itself, which costs only a wait for more relays.
func (g *gather) timeDisputed() bool {
	saysSo := func(p *pagePeer) bool { return p.Answer != nil && p.Answer.Body.ReaderLags }
	return !g.forOthers && g.laterClocks > len(g.onTime) || slices.ContainsFunc(g.Respondents(), saysSo)
}

// timeRefuted flags whatever relays say, so it takes more contacts than two, who may be liars.
func (g *gather) timeRefuted() bool { return !g.forOthers && g.laterClocks > witnesses }
