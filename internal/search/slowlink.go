package search

import (
	"time"

	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/wire"
)

// A search is two round trips, so the slowest are those of readers on slow links. They have no
// time for a third, and spend bytes instead. These are the typical round trips from which they do.
const (
	// hurriedLink asks the standbys at once, and one more replica for records.
	hurriedLink = 110 * time.Millisecond
	// forwardedLink has contacts search as well.
	forwardedLink = 135 * time.Millisecond
	// ownLinkRatio is the typical round trip, in margins to a late one, that shows the delay to be
	// on our own link. If everyone's is as slow, a contact gains us nothing.
	ownLinkRatio = 4
)

// forwards reports whether the reader's link is so slow that it has its searches forwarded.
func (r *Reader) forwards() bool {
	typical := r.Endpoint.TypicalRTT()
	return typical >= forwardedLink && !r.Endpoint.Strained() && typical >= ownLinkRatio*(r.Endpoint.LateRTT()-typical)
}

// forward asks our own contacts to search for us, as relays, while we search too.
// That crosses our link twice instead of four times, which pays only if the link is slow.
func (g *gather) forward() {
	if g.relaying || g.delegated || len(g.given) > 0 || !g.forwards() || g.Overlay.View().Covers(g.read.Shard.Home) {
		return
	}
	for i, contact := range g.Overlay.Contacts(g.read.Shard.Home, ring.Quorum+1) {
		if g.round.AskRelay(contact, g.Endpoint.ID(), g.asker(wire.RelayMethod, wire.AsContact, func(quorum.Target) bool { return i < fullPages })) {
			g.forwarded++
		}
	}
}
