package hostile

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/lab/fleet"
)

// nearAbroad is more accomplices than any lie names. A full-size run has 10,000.
const nearAbroad = 32

// abroad is the coalition's members on the other machines of a run. It does not change once peers run.
// Their agents have only self, position and signer.
type abroad struct {
	agents    map[peerid.ID]*agent
	machineOf map[peerid.ID]int
	storing   []*agent // by position
	machines  []int
	send      func(machine int, message []byte)
}

// news is a new entry in one of the coalition's tables: a lure if it has a Set, a grave with a Record, or else a cheat.
type news struct {
	_      struct{} `cbor:",toarray"`
	At     ring.Position
	Victim peerid.ID
	Set    lease.Set
	Shard  shard.Shard
	Record []byte
}

// Conspire implements fleet.Conspirator.
func (c *Coalition) Conspire(with fleet.Abroad) (hear func(message []byte)) {
	far := &c.abroad
	*far = abroad{agents: map[peerid.ID]*agent{}, machineOf: map[peerid.ID]int{}, send: with.Tell}
	for _, other := range with.Accomplices {
		self := peerid.Peer{ID: peerid.ID(other.Key[ed25519.SeedSize:]), Addr: other.Addr}
		a := &agent{self: self, position: with.Rules.Position(self)}
		a.signer = posting.Signer{Network: with.Rules.ID(), Secret: other.Key}
		far.agents[self.ID], far.machineOf[self.ID] = a, other.Machine
		if other.Storing {
			far.storing = append(far.storing, a)
		}
		if !slices.Contains(far.machines, other.Machine) {
			far.machines = append(far.machines, other.Machine)
		}
	}
	slices.SortFunc(far.storing, func(a, b *agent) int { return cmp.Compare(a.position, b.position) })
	// A cheat that was forgotten would be told to every machine again.
	c.cheats.Resize(remembered + 2*len(far.agents))
	return c.hear
}

func (c *Coalition) hear(message []byte) {
	var n news
	switch err := cbor.Unmarshal(message, &n); {
	case err != nil:
	case len(n.Set) > 0:
		c.lures.Cache.Add(lureKey{n.Victim, n.At}, lure{set: n.Set, until: time.Now().Add(lureLasts)})
	case len(n.Record) > 0:
		if record, err := posting.Parse(n.Record); err == nil {
			c.graves.Cache.ContainsOrAdd(record.ID, graveOf(n.Shard, record))
		}
	default:
		c.cheats.Cache.Add(n.At, struct{}{})
	}
}

// tellLure goes only to those who must play a part in it.
func (far *abroad) tellLure(key lureKey, l lure) {
	var machines []int
	for _, peer := range l.set {
		if machine, ok := far.machineOf[peer.ID]; ok && !slices.Contains(machines, machine) {
			machines = append(machines, machine)
		}
	}
	far.tell(machines, news{At: key.at, Victim: key.victim, Set: l.set})
}

func (far *abroad) tellGrave(_ posting.ID, grave shard.Entry) {
	far.tell(far.machines, news{Shard: grave.Shard, Record: grave.Record.Raw})
}

func (far *abroad) tellCheat(at ring.Position, _ struct{}) { far.tell(far.machines, news{At: at}) }

func (far *abroad) tell(machines []int, n news) {
	for _, machine := range machines {
		far.send(machine, must(cbor.Marshal(n)))
	}
}

// storingFrom returns the nearest that store, in ring order from a position.
func (far *abroad) storingFrom(at ring.Position) (near []*agent) {
	first, _ := slices.BinarySearchFunc(far.storing, at, func(a *agent, at ring.Position) int {
		return cmp.Compare(a.position, at)
	})
	for i := range min(nearAbroad, len(far.storing)) {
		near = append(near, far.storing[(first+i)%len(far.storing)])
	}
	return near
}

// sharedTable is a table whose changes are told to the other machines.
type sharedTable[K comparable, V any] struct {
	*lru.Cache[K, V]
	tell func(K, V)
}

func newSharedTable[K comparable, V any](tell func(K, V)) sharedTable[K, V] {
	return sharedTable[K, V]{newTable[K, V](), tell}
}

func (t sharedTable[K, V]) Add(key K, value V) {
	t.Cache.Add(key, value)
	t.tell(key, value)
}

func (t sharedTable[K, V]) ContainsOrAdd(key K, value V) {
	if known, _ := t.Cache.ContainsOrAdd(key, value); !known {
		t.tell(key, value)
	}
}
