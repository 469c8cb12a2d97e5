package overlay

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/transport"
)

const (
	// minContacts is how many contacts are taken wherever they lie.
	minContacts = 8
	maxContacts = 4096
	// outgrowth is how much the network may grow before a contact is chosen anew. Otherwise the
	// first members would be everybody's contacts for ever.
	outgrowth = 4
)

// health is what we know of a contact, from best to worst.
type health uint8

const (
	healthy health = iota
	doubted        // it missed a request, and is about to be checked
	failed         // it failed a check, and is kept only until it is replaced
)

// contact is a member that has answered us, through which we reach its neighbourhood.
type contact struct {
	Member
	rtt        time.Duration
	checkedAt  time.Duration
	triedAt    time.Duration // when the gap after it last could not be filled
	triedWidth uint64        // of that gap
	busyUntil  time.Duration // it refused a lookup, and is asked last until then
	amongst    float32       // the size of the network when it was chosen
	state      health
	// token proves our address to it. The transport would forget that long before we next ask.
	token transport.Token
}

// counts reports whether the contact does its job in a network of the given size.
func (c *contact) counts(size float64) bool {
	return c.state != failed && size <= outgrowth*max(float64(c.amongst), minContacts/2)
}

// spacing is the mean distance between contacts: sqrt(size)/2 members, a quarter of a table's
// radius. That is four contacts to a cell of 2*sqrt(size) members.
func spacing(size float64) uint64 {
	return uint64(min(1.0/minContacts, 0.5/math.Sqrt(size)) * ringSize)
}

// contactReach is how far from a contact a position can be and still lie well inside its table.
func contactReach(rules network.Rules, size float64) uint64 {
	if size <= wholeUpTo(rules)*3/4 {
		return halfRing
	}
	return uint64(min(contactsOfAPlace(rules, size)/2-RoutePeers/2, size/2) / size * ringSize)
}

// contactsOfAPlace is the number of members among which the lookups of one position are divided.
func contactsOfAPlace(rules network.Rules, size float64) float64 {
	if rules.Wide && size < fullSize {
		return min(3*math.Sqrt(fullSize), size)
	}
	return 3 * math.Sqrt(size)
}

// contacts are spread evenly round the ring.
type contacts struct {
	list []*contact // sorted by position; one for each position, and one for each key
}

func (cs *contacts) search(pos ring.Position) int {
	return sort.Search(len(cs.list), func(i int) bool { return cs.list[i].Pos >= pos })
}

func (cs *contacts) find(m Member) *contact {
	if i := cs.search(m.Pos); i < len(cs.list) && cs.list[i].Member == m {
		return cs.list[i]
	}
	return nil
}

func (cs *contacts) working() (n int) {
	for _, c := range cs.list {
		n += btoi(c.state != failed)
	}
	return n
}

// near returns up to n contacts on each side of pos.
func (cs *contacts) near(pos ring.Position, n int) []*contact {
	count := len(cs.list)
	if count <= 2*n {
		return slices.Clone(cs.list)
	}
	near, first := make([]*contact, 2*n), cs.search(pos)-n+count
	for i := range near {
		near[i] = cs.list[(first+i)%count]
	}
	return near
}

// wants reports whether a member at pos would be a useful contact.
func (cs *contacts) wants(pos ring.Position, size float64) bool {
	if len(cs.list) >= maxContacts {
		return false
	}
	room, working := [2]uint64{halfRing, halfRing}, 0
	for _, c := range cs.near(pos, minContacts) {
		working += btoi(c.state != failed)
		for d := range room {
			if c.counts(size) {
				room[d] = min(room[d], direction(d).to(pos, c.Pos))
			}
		}
	}
	if working < minContacts && len(cs.list) <= 2*minContacts {
		return true
	}
	step := spacing(size)
	return min(room[behind], room[ahead]) >= step*2/5 && room[behind]/2+room[ahead]/2 > step/4*3
}

// add inserts a contact, and drops the useless ones that it replaces.
func (cs *contacts) add(c *contact, size float64) {
	step := spacing(size)
	cs.list = slices.DeleteFunc(cs.list, func(old *contact) bool {
		useless := len(cs.list) > minContacts && !old.counts(size) && distance(old.Pos, c.Pos) < step
		return old.Pos == c.Pos || old.ID == c.ID || useless
	})
	cs.list = slices.Insert(cs.list, cs.search(c.Pos), c)
}

// gap is a stretch of the ring that lacks a contact.
type gap struct {
	after *contact
	width uint64
}

// target returns a random position in the middle of the gap.
func (g gap) target(rng *rand.Rand) ring.Position {
	return g.after.Pos + ring.Position(g.width/4+rng.Uint64N(g.width/3+1))
}

// gaps returns the stretches that are half as wide again as they should be.
func (cs *contacts) gaps(size float64) (gaps []gap) {
	counting := slices.DeleteFunc(slices.Clone(cs.list), func(c *contact) bool { return !c.counts(size) })
	if len(counting) == 0 && len(cs.list) > 0 {
		counting = cs.list[:1]
	}
	for i, c := range counting {
		// Less one, so that a lone contact's gap is the whole ring.
		if width := uint64(counting[(i+1)%len(counting)].Pos - c.Pos - 1); width > spacing(size)/2*3 {
			gaps = append(gaps, gap{c, width})
		}
	}
	return gaps
}

// thin drops one contact that its neighbours make needless, as after the network has shrunk.
func (cs *contacts) thin(size float64) {
	n := len(cs.list)
	for i := 0; i < n && n > minContacts; i++ {
		before, after := cs.list[(i+n-1)%n], cs.list[(i+1)%n]
		limit := spacing(size)
		if !cs.list[i].counts(size) {
			limit = limit / 2 * 3
		}
		if before.counts(size) && after.counts(size) && uint64(after.Pos-before.Pos) < limit {
			cs.list = slices.Delete(cs.list, i, i+1)
			return
		}
	}
}

// oldest returns up to n contacts that were last checked before some time, the earliest first.
func (cs *contacts) oldest(n int, before time.Duration) []*contact {
	old := slices.DeleteFunc(slices.Clone(cs.list), func(c *contact) bool { return c.checkedAt >= before })
	slices.SortStableFunc(old, func(a, b *contact) int { return cmp.Compare(a.checkedAt, b.checkedAt) })
	return old[:min(n, len(old))]
}

// sample returns up to n contacts at random, healthy ones if there are any.
func (cs *contacts) sample(rng *rand.Rand, n int) (peers []peerid.Peer) {
	from := slices.DeleteFunc(slices.Clone(cs.list), func(c *contact) bool { return c.state != healthy })
	if len(from) == 0 {
		from = slices.Clone(cs.list)
	}
	for _, c := range pick(rng, from, n) {
		peers = append(peers, c.Peer)
	}
	return peers
}
