// Package hostile is the lab's own hostile peers: real peers, on the lab's simulated links,
// whose replies are rewritten and who send requests of their own. All of a run's hostile peers
// collude. They hold their own keys only, and know only what one of them has been told.
package hostile

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/lab/fleet"
)

const (
	// remembered bounds each of the coalition's tables.
	remembered = 1024
	// lureLasts covers the round that follows a false route.
	lureLasts = 3 * time.Second
)

// behaviours are the storm's six kinds of hostile peer, in the order in which they are dealt out.
func behaviours() []behaviour {
	return []behaviour{
		{"forge", slices.Concat(
			forgePages(forgeries()...), misplaceRecords(), poisonRepair(forgeries()...), forgeRulings(), mimicPosts(),
		)},
		{"withhold", slices.Concat(withholdPages(concealments()...), dropWrites(), falseSummaries())},
		{"resurrect", slices.Concat(resurrect(), excuseDeletes())},
		{"mislead", slices.Concat(
			lieAboutRoutes(routeLies()...), lieAboutSets(), lieAboutStatus(), voteAgainstLive(),
			inventHandovers(inventions()...), inventEvictions(), condemnAll(), claimAsTwins(),
		)},
		{"silent", keepSilent()},
		{"flood", slices.Concat(flood(floods()...), endlessSummaries(), cheatRate(), fillWithProfiles(falseHome, cardShard))},
	}
}

type behaviour struct {
	name   string
	tricks []trick
}

// Coalition is the hostile peers of one run, and what they tell each other.
type Coalition struct {
	// graves are the deleted posts and replaced profiles that members held.
	graves sharedTable[posting.ID, shard.Entry]
	// authors are the keys of the records that members have served, by the IDs of their cards.
	authors *lru.Cache[posting.ID, posting.Key]
	// lures are the false replica sets that members gave out.
	lures sharedTable[lureKey, lure]
	// targets are the shards that members were lately asked for.
	targets *lru.Cache[shard.Shard, struct{}]
	// cheats are the author shards of its own identities, for which members vouch whoever signed.
	cheats sharedTable[ring.Position, struct{}]

	abroad abroad

	mu     sync.Mutex
	agents map[peerid.ID]*agent
}

type lureKey struct {
	victim peerid.ID
	at     ring.Position
}

type lure struct {
	set   lease.Set
	until time.Time
}

// New returns a coalition without members.
func New() *Coalition {
	c := &Coalition{
		targets: newTable[shard.Shard, struct{}](),
		authors: newTable[posting.ID, posting.Key](), agents: map[peerid.ID]*agent{},
	}
	c.graves = newSharedTable(c.abroad.tellGrave)
	c.lures = newSharedTable(c.abroad.tellLure)
	c.cheats = newSharedTable(c.abroad.tellCheat)
	return c
}

func newTable[K comparable, V any]() *lru.Cache[K, V] {
	table, _ := lru.New[K, V](remembered) // fails only for a size below 1
	return table
}

// Behaviours names the kinds of hostile peer.
func (*Coalition) Behaviours() (names []string) {
	for _, b := range behaviours() {
		names = append(names, b.name)
	}
	return names
}

// Corrupt gives a peer that is about to start its behaviour.
func (c *Coalition) Corrupt(captive *fleet.Captive) fleet.Misbehaviour {
	for _, b := range append(behaviours(), placedBehaviours()...) {
		if b.name == captive.Behaviour {
			return c.enlist(captive, b.tricks).run
		}
	}
	return nil
}

func (c *Coalition) setRunning(a *agent, running bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if running {
		c.agents[a.self.ID] = a
	} else {
		delete(c.agents, a.self.ID)
	}
}

func (c *Coalition) member(id peerid.ID) *agent {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.agents[id], c.abroad.agents[id])
}

// storingFrom returns the members that strangers can reach, in ring order from a position.
func (c *Coalition) storingFrom(at ring.Position) []*agent {
	c.mu.Lock()
	agents := slices.Collect(maps.Values(c.agents))
	c.mu.Unlock()
	agents = slices.DeleteFunc(agents, func(a *agent) bool { return !a.Overlay.IsMember() })
	agents = append(agents, c.abroad.storingFrom(at)...)
	slices.SortFunc(agents, func(a, b *agent) int { return cmp.Compare(a.position-at, b.position-at) })
	return agents
}

// lured returns the false set that a peer was just given for a position, if it was.
func (c *Coalition) lured(victim peerid.ID, at ring.Position) (lease.Set, bool) {
	l, ok := c.lures.Get(lureKey{victim, at})
	return l.set, ok && time.Now().Before(l.until)
}

// graveOf works out the record's terms once, since every poll goes through all graves.
func graveOf(s shard.Shard, record *posting.Record) shard.Entry {
	return shard.Entry{Shard: s, Record: record, Terms: shard.TermsOf(record)}
}
