package relay

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/hot"
)

const (
	// Pages that come within oneWave of each other are of the same tick.
	oneWave = hot.Tick / 2
	// A page has a say in a relay's only while it will prove itself for leastLife more: through this tick, and a late next one.
	leastLife = 2*hot.Tick + hot.SpareLag
)

// confluence makes one page a tick of those that a relay's two parents send. Each parent that keeps time has an equal say.
// If the first or the newest page won, a hostile parent could always send that, and would choose for the whole tree below it.
type confluence struct {
	latest [standingParents]*relayPage
	// unserved says that a page has come since the last was made.
	unserved bool
}

func (c *confluence) take(parent int, page *relayPage) {
	c.latest[parent], c.unserved = page, true
}

// next returns the page to serve, or else the time for which the other parent is still expected, if any.
// The network's clock shows networkNow at now.
func (c *confluence) next(now, networkNow time.Time) (page *relayPage, wait time.Duration) {
	if !c.unserved {
		return nil, 0
	}
	newer, older := c.latest[0], c.latest[1]
	if newer == nil || older != nil && older.fetched.After(newer.fetched) {
		newer, older = older, newer
	}
	say := func(p *relayPage) time.Duration {
		return min(p.lifeLeft(networkNow)-leastLife, p.fetched.Add(passedOnFor).Sub(now))
	}
	switch {
	case older == nil:
		page = newer
	case say(older) <= 0 || say(newer) <= 0:
		if newer.lifeLeft(networkNow) > older.lifeLeft(networkNow) || now.Sub(older.fetched) >= passedOnFor {
			page = newer
		}
	case newer.fetched.Sub(older.fetched) < oneWave:
		page = mix(newer, older, now, networkNow)
	default:
		return nil, say(older)
	}
	c.unserved = false
	return page, 0
}

// mix merges two pages that prove themselves. It begins midway between them, so that what one parent alone
// has added is halved at each level, and gives half of the first page at most to such posts.
func mix(a, b *relayPage, now, networkNow time.Time) *relayPage {
	shadows := newestFirst(a.Tombstones, b.Tombstones)
	surplus := len(newestFirst(a.firstPage(), b.firstPage())) - hot.UsualPage
	var matches []*posting.Record
	var onlyA, onlyB int
	for _, record := range newestFirst(a.Matches, b.Matches)[max(surplus, 0)/2:] {
		only := new(int)
		if !holds(b.Matches, record.ID) {
			only = &onlyA
		} else if !holds(a.Matches, record.ID) {
			only = &onlyB
		}
		if !holds(shadows, record.ID) && (*only < hot.UsualPage/2 || len(matches) >= hot.UsualPage) {
			matches, *only = append(matches, record), *only+1
		}
	}
	page := &relayPage{Page: hot.Page{Tombstones: shadows, Responders: a.Responders}, fetched: now}
	if page.Matches = matches[:min(len(matches), max(len(a.Matches), len(b.Matches)))]; page.lifeLeft(networkNow) <= 0 {
		return nil
	}
	return page
}

func holds(records []*posting.Record, id posting.ID) bool {
	return slices.ContainsFunc(records, func(r *posting.Record) bool { return r.ID == id })
}
