package search

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func (s *scan) query() uint32 { return wire.QueryOf(s.home, s.pool.matcher.Filter) }

// rumouredRelays draws the query's relays from our own tables, if there is word of a large crowd.
func (s *scan) rumouredRelays() []peerid.Peer {
	reach := s.Rumours.Reach(s.query(), time.Now())
	if reach == 0 || !s.isWide(reach) {
		return nil
	}
	return s.relaysWithin(reach)
}

func (s *scan) relaysWithin(reach wire.Reach) []peerid.Peer {
	return s.Overlay.Among(hot.ReadersArc(s.home.Home, reach.Share()), maxRelaysAsked)
}

// isWide reports whether every reader has two of a query's relays among its own contacts.
func (r *Reader) isWide(reach wire.Reach) bool {
	spacing := overlay.ContactSpacing(1 / float64(r.Link().Members))
	return (1-hot.ReadersFrom)*reach.Share() >= wire.RelaysStarted*spacing
}

// noteRumours keeps what the routes of a read have said, about its own query and about others.
func (s *scan) noteRumours(g *gather) {
	var advised []wire.Reach
	for _, route := range g.Routes() {
		advice := wire.DecodeNote[wire.Advice](route.Note)
		if !route.Local {
			s.Rumours.Hear(advice.Rumours, g.Now)
		}
		if advice.Reach > 0 && !s.isWide(advice.Reach) {
			advice.Reach = 0
		}
		advised = append(advised, advice.Reach)
	}
	if slices.Sort(advised); g.advised && len(advised) >= witnesses {
		s.Rumours.Saw(wire.Rumour{Query: s.query(), Reach: advised[(len(advised)-1)/2]}, g.Now)
	}
}
