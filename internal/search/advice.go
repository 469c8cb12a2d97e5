package search

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// Rates are searches or new posts a second, in the whole network.
const (
	// relayedAbove is the rate of one query that five replicas should not carry.
	relayedAbove = 12
	// From shieldedAbove on, routes leave the replicas out, because even the stragglers would swamp them.
	shieldedAbove = 30
	// swampedAbove is the rate of a term's lookups at which its other readers are given its outline.
	swampedAbove = 100
	// liveAbove is the rate of posts that fills a page before any is due.
	liveAbove = 14
	// hintedAbove is the rate of posts at which a contact looks for a term's lanes.
	hintedAbove = 24
	// Writers are held back once they offer heldAbove times what a term can take.
	heldAbove = 4

	// A contact that itself sees a query flareAbove times a second relays it for flareLasts, while the tree warms up.
	flareAbove = 3
	flareLasts = 1200 * time.Millisecond
	// earlyCrowd is how many readers may go to a swamped home while its outline is being fetched.
	earlyCrowd = 300

	// holderHeadroom is the share of the upload budget that a hot term's holders and roots keep from its lookups.
	holderHeadroom = 0.7

	relaysAdvised = 4
	adviceBytes   = 40*relaysAdvised + 30
	// A search asks this many contacts, and a write that many.
	searchPaths, writePaths = 4, 2
)

// anyQuery stands for all of a shard's queries together. queryOf gives only odd numbers.
const anyQuery = 2

// queryOf names a first page's request.
func queryOf(home shard.Shard, filter shard.Filter) uint32 {
	head := append(binary.BigEndian.AppendUint64(nil, uint64(home.Home)), byte(filter.Mode))
	return crc32.ChecksumIEEE(append(head, filter.Text...)) | 1
}

// routeFor looks up a term's home for a first page, so that contacts can count it and advise relays.
func (r *Reader) routeFor(ctx context.Context, home shard.Shard, filter shard.Filter) <-chan overlay.Route {
	errand := wire.EncodeNote(wire.Errand{Query: queryOf(home, filter)})
	return r.Overlay.Route(ctx, home.Home, overlay.RouteOptions{Class: transport.Search, Note: errand, NoteBytes: adviceBytes})
}

// Advise is what this peer, as somebody's contact, adds to a route. A term's contacts each see a
// fair share of its lookups, so they know its heat without telling each other.
func (r *Reader) Advise(from transport.Peer, home ring.Position, note []byte) (reply []byte, omitPeers bool) {
	if len(note) == 0 {
		return nil, false
	}
	errand := wire.DecodeNote[wire.Errand](note)
	var advice wire.Advice
	for _, term := range errand.Terms[:min(len(errand.Terms), maxContenders)] {
		advice.Counts = append(advice.Counts, r.Sample.Count(term))
	}
	if errand.Write {
		r.adviseWriter(&advice, from, home)
	} else {
		omitPeers = r.adviseReader(&advice, from, home, errand.Query)
	}
	if (omitPeers || advice.Outline != nil) && from.ID != r.Endpoint.ID() && r.sheds(home, omitPeers) {
		return nil, true
	}
	if len(advice.Counts)+len(advice.Lanes) == 0 && !relayed(advice) && !advice.Crowded && !advice.Hold {
		return nil, false
	}
	return wire.EncodeNote(advice), omitPeers
}

// sheds reports whether to leave a lookup of a hot term to the reader's other contacts. The quickest get
// several times their share, and must keep upload for their own shards. To name relays, any one will do.
func (r *Reader) sheds(home ring.Position, anyWillDo bool) bool {
	headroom := r.Endpoint.Headroom()
	if headroom >= holderHeadroom {
		return false
	}
	place := r.placeAt(home)
	return place.holder || anyWillDo && (headroom < readerHeadroom || place.root)
}

// relayed reports whether advice sends a reader to relays.
func relayed(advice wire.Advice) bool { return len(advice.Relays) > 0 || advice.Reach > 0 }

// contacts is the number of members among which a position's lookups seem to be divided. About three times
// the square root of all members can be its contacts, but peers favour the quick ones, who see twice their share.
func contacts(view *overlay.View) float64 { return max(1.5/math.Sqrt(view.Gap), minRelayNetwork/2) }

func (r *Reader) adviseWriter(advice *wire.Advice, from transport.Peer, home ring.Position) {
	posts := r.heat.note(topic{home: home}, from.ID, math.Inf(1)).rate * contacts(r.Overlay.View()) / writePaths
	known := r.outlines.peek(home)
	capacity := known.capacity(r.Verifier.Now())
	switch {
	case posts > 2*capacity:
		r.refreshOutline(home, pressing)
	case posts >= hintedAbove:
		r.refreshOutline(home, relaxed)
	}
	advice.Lanes = known.lanes
	advice.Hold = posts > heldAbove*capacity && r.Rand.Float64()*posts > heldAbove/2*capacity
}

func (r *Reader) adviseReader(advice *wire.Advice, from transport.Peer, home ring.Position, query uint32) (shielded bool) {
	view := r.Overlay.View()
	perSighting := contacts(view) / searchPaths
	all := r.heat.note(topic{home, anyQuery}, from.ID, swampedAbove/perSighting)
	crowd := all.rate * perSighting
	if crowd >= swampedAbove {
		r.refreshOutline(home, current)
	}
	if query != 0 {
		seen := r.heat.note(topic{home, query}, from.ID, relayedAbove/perSighting)
		if searches := seen.rate * perSighting; searches >= relayedAbove && r.adviseRelays(advice, home, reachFor(searches, view.Gap)) {
			advice.Flare = seen.hotFor < flareLasts && seen.rate >= flareAbove && !r.placeAt(home).holder
			advice.Live = !advice.Flare && r.heat.peek(topic{home: home})*contacts(view)/writePaths >= liveAbove
			if shielded = searches >= shieldedAbove; searches > crowd/3 {
				return shielded // it is the query that the crowd has come for
			}
		}
	}
	known := r.outlines.peek(home)
	advice.Lanes = known.lanes
	if crowd >= swampedAbove {
		if advice.Outline = known.encode(); advice.Outline == nil && all.hotFor.Seconds()*crowd < earlyCrowd {
			return shielded // without the outline, the query's other terms may have to be read to their ends
		}
	}
	if crowd >= relayedAbove {
		advice.Crowded, advice.Crowd = true, uint16(min(crowd, math.MaxUint16))
	}
	return shielded
}

// adviseRelays reports false if the network is too small to have any.
func (r *Reader) adviseRelays(advice *wire.Advice, home ring.Position, reach float64) bool {
	if gap := r.Overlay.View().Gap; (1-readersFrom)*reach >= knownRelays*overlay.ContactSpacing(gap) {
		advice.Reach = uint16(reach * (1 << 16))
	} else {
		advice.Relays = r.relaysFor(home, reach, relaysAdvised)
	}
	return relayed(*advice)
}
