package search

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// relayedAbove is the rate of one query, in searches a second, that five replicas should not carry.
	relayedAbove = 12
	// searchesPerRelay keeps a relay's upload for readers near 140 kbit/s: a search takes two full pages.
	searchesPerRelay = 1.4
	// Tier 1 reads from the replicas, and each further tier from the one before it.
	firstTierSize = 8
	tierGrowth    = 6
	maxTier       = 7
	// From this tier on, routes leave the replicas out, because even the stragglers would swamp them.
	shieldedTier = 2
	// minRelayNetwork is the number of members below which everyone is somebody's replica.
	minRelayNetwork = 32

	relaysAdvised = 4
	adviceBytes   = 40*relaysAdvised + 30

	// liveAbove is the rate of new posts, as seen in their two lookups each, that fills a page before any is due.
	liveAbove = 7
	// hintedAbove is the rate of new posts at which a contact looks for a term's lanes.
	hintedAbove = 12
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
	rate := func() float64 { return r.heat.note(topic{home, errand.Query}, from.ID) * r.contactsPerLookup() }
	switch {
	case errand.Write:
		if rate() >= hintedAbove {
			advice.Lanes = r.lanesOf(home)
		}
	case errand.Tier > 0:
		advice.Tier = min(errand.Tier, maxTier)
		advice.Relays = r.relaysFor(home, errand.Query, advice.Tier, 0)
	default:
		advice.Crowded = r.heat.note(topic{home, anyQuery}, from.ID)*r.contactsPerLookup() >= relayedAbove
		if errand.Query == 0 {
			break
		}
		if searches := rate(); searches >= relayedAbove {
			var width int
			advice.Tier, width = tierFor(searches)
			advice.Relays = r.relaysFor(home, errand.Query, advice.Tier, width)
			advice.Live = r.heat.peek(topic{home: home})*r.contactsPerLookup() >= liveAbove
		}
	}
	if len(advice.Counts)+len(advice.Lanes)+len(advice.Relays) == 0 && !advice.Crowded {
		return nil, false
	}
	return wire.EncodeNote(advice), len(advice.Relays) > 0 && advice.Tier >= shieldedTier
}

// contactsPerLookup is how many lookups of a position are made for each that reaches this peer:
// three quarters of a table's members can be its contacts, and a search asks four.
func (r *Reader) contactsPerLookup() float64 {
	return float64(len(r.Overlay.View().Members)) * 3 / 4 / 4
}

// tierSpan returns the number of relays in the tiers before one, and in it.
func tierSpan(tier uint8) (before, size int) {
	size = firstTierSize
	for range tier - 1 {
		before, size = before+size, size*tierGrowth
	}
	return before, size
}

// tierFor returns the tier that serves readers at this rate, and how many of its relays they need.
// Readers use one tier only, so that the relays that feed it do nothing else.
func tierFor(searches float64) (tier uint8, width int) {
	needed := int(math.Min(searches/searchesPerRelay, 1e6))
	for tier = 1; ; tier++ {
		if _, size := tierSpan(tier); needed <= size || tier == maxTier {
			return tier, min(max(needed, firstTierSize), size)
		}
	}
}

// relaysFor picks relays from the first width of a tier, or from all of it if width is 0. Tiers lie
// on both sides of the home, beyond its replicas, so contacts agree on them without conferring.
func (r *Reader) relaysFor(home ring.Position, query uint32, tier uint8, width int) (relays []transport.Peer) {
	view := r.Overlay.View()
	if view.Gap*minRelayNetwork > 1 || !view.Covers(home) {
		return nil
	}
	before, size := tierSpan(tier)
	for range 2 * relaysAdvised {
		place := before + r.Rand.IntN(cmp.Or(width, size))
		// Different queries on one term start at different members.
		rank := overlay.RoutePeers + int(query>>8%8) + place/2
		if place%2 == 1 {
			rank = -rank
		}
		relay, ok := memberAt(view, home, rank)
		if !ok {
			turns := math.Mod(float64(rank)*view.Gap, 1)
			relay, ok = r.Overlay.PeerNear(home + 2*ring.Position(int64(turns*math.MaxInt64)))
		}
		if ok && len(relays) < relaysAdvised && !slices.Contains(relays, relay) && !r.Overlay.Distrusted(relay.ID) {
			relays = append(relays, relay)
		}
	}
	return relays
}

// memberAt returns the member rank places after a position, or before it, if the view reaches that far.
func memberAt(view *overlay.View, from ring.Position, rank int) (transport.Peer, bool) {
	n := len(view.Members)
	indexOf := func(p ring.Position) int {
		i, _ := slices.BinarySearchFunc(view.Members, p, func(m overlay.Member, p ring.Position) int { return cmp.Compare(m.Pos, p) })
		return i
	}
	i := indexOf(from)
	if view.Arc.From != view.Arc.To {
		if inArc := (i-indexOf(view.Arc.From+1)+n)%n + rank; inArc < 0 || inArc >= n {
			return transport.Peer{}, false
		}
	}
	return view.Members[((i+rank)%n+n)%n].Peer, true
}

// laneHints remembers the lanes of the hot terms that this peer is a contact for.
type laneHints struct {
	mu    sync.Mutex
	terms *simplelru.LRU[ring.Position, *laneHint]
}

type laneHint struct {
	lanes   []shard.Handover
	refresh time.Time
	misses  int
}

func newLaneHints() *laneHints {
	terms, _ := simplelru.NewLRU[ring.Position, *laneHint](32, nil) // fails only for a size below 1
	return &laneHints{terms: terms}
}

// lanesOf returns what is known of a term's lanes now, and refreshes that in the background. One
// replica's word will do, because a lane confirms its hand-over before it takes a hinted write.
func (r *Reader) lanesOf(home ring.Position) []shard.Handover {
	const fresh = 5 * time.Second
	r.lanes.mu.Lock()
	defer r.lanes.mu.Unlock()
	hint, ok := r.lanes.terms.Get(home)
	if !ok {
		hint = &laneHint{}
		r.lanes.terms.Add(home, hint)
	}
	if time.Now().Before(hint.refresh) {
		return hint.lanes
	}
	hint.refresh = time.Now().Add(fresh)
	r.workers.Go(func() {
		lanes := r.askForLanes(home)
		r.lanes.mu.Lock()
		defer r.lanes.mu.Unlock()
		if len(lanes) > 0 {
			hint.lanes, hint.misses = lanes, 0
		} else if hint.misses++; hint.misses < 4 {
			hint.refresh = time.Now().Add(time.Duration(hint.misses) * fresh / 8) // the term may be just about to get them
		}
	})
	return hint.lanes
}

func (r *Reader) askForLanes(home ring.Position) []shard.Handover {
	replicas := r.Overlay.View().Successors(home, ring.Replicas)
	if len(replicas) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, quorum.RoundTime/4)
	defer cancel()
	now, method := r.Verifier.Now(), wire.ReadMethod
	method.Class = transport.Publish
	read := wire.Read{Shard: shard.Shard{Home: home}, Low: posting.FirstAt(posting.OrderAt(now)), High: shard.Top()}
	reply, err := method.Call(ctx, r.Endpoint, replicas[r.Rand.IntN(len(replicas))].Peer, wire.Request[wire.Read]{Body: read})
	if err != nil {
		return nil
	}
	lanes := slices.DeleteFunc(reply.Body.Handovers, func(h shard.Handover) bool { return h.LaneBits == 0 })
	return lanes[:min(len(lanes), 4)]
}
