// Package lease decides when a peer holds every saved write for a stretch of the ring, and so may
// answer and acknowledge there. It needs no consensus and does no I/O: the caller polls other peers,
// copies what they hold, and passes in their reports.
//
// Each peer names the set of voters that its own view gives, and remembers every set it has named and not yet
// retired. A set is closed once most of its voters name the new set, so that it can renew no lease. It is retired
// once most of its replicas have been copied too. docs/design/replication.md gives the argument.
package lease

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// A list has at most MaxSets sets, or else one pool of at most MaxPool members.
const (
	MaxSets = 32
	MaxPool = MaxSets * ring.Replicas
)

// Set is the voters of a position in ring order, or a pool. The first five are its replicas.
type Set []peerid.Peer

// IsPool reports whether it stands for any sets of its members, which are in no order. Views that lose
// the same few peers in different orders pass through many sets, and a roll call needs only their members.
func (s Set) IsPool() bool { return len(s) > ring.Voters }

// AsPool returns the pool of a set's members. A pool is told by its length, so a small one repeats a member.
func (s Set) AsPool() Set {
	for !s.IsPool() {
		s = append(slices.Clip(s), s[0])
	}
	return s
}

// Replicas returns the members that may acknowledge writes.
func (s Set) Replicas() Set {
	if s.IsPool() {
		return s
	}
	return slices.Clip(s[:min(len(s), ring.Replicas)])
}

// Bounded reports whether a history may have such a list.
func Bounded(list []Set) bool {
	if slices.ContainsFunc(list, Set.IsPool) {
		return len(list) == 1 && len(list[0]) <= MaxPool
	}
	return len(list) <= MaxSets
}

// poolOf returns the members of a list that is not Bounded.
func poolOf(list []Set) (pool Set) {
	for _, p := range slices.Concat(list...) {
		if !pool.Has(p.ID) {
			pool = append(pool, p)
		}
	}
	return pool.AsPool()
}

// Name is a short hash of a set's members, and of which are replicas, whatever their addresses.
type Name uint64

// Name returns the set's name.
func (s Set) Name() Name {
	ids := make([][]byte, len(s))
	for i := range s {
		ids[i] = s[i].ID[:]
	}
	replicas := len(s.Replicas())
	slices.SortFunc(ids[:replicas], bytes.Compare)
	slices.SortFunc(ids[replicas:], bytes.Compare)
	sum := sha256.Sum256(bytes.Join(ids, nil))
	return Name(binary.BigEndian.Uint64(sum[:]))
}

// Rank returns a peer's index in the set, or -1.
func (s Set) Rank(id peerid.ID) int {
	for i := range s { // slices.IndexFunc would copy each peer
		if s[i].ID == id {
			return i
		}
	}
	return -1
}

// Has reports whether a peer is in the set.
func (s Set) Has(id peerid.ID) bool { return s.Rank(id) >= 0 }

// Majority is the least number of members that overlaps every write quorum and every other majority.
func (s Set) Majority() int { return len(s)/2 + 1 }

// Same reports whether two sets have the same members, and the same replicas among those.
func (s Set) Same(other Set) bool {
	return s.sameMembers(other) && s.sameReplicas(other)
}

func (s Set) sameReplicas(other Set) bool { return s.Replicas().sameMembers(other.Replicas()) }

func (s Set) sameMembers(other Set) bool {
	return len(s) == len(other) && s.checksum() == other.checksum() &&
		(slices.Equal(s, other) || s.within(other) && other.within(s))
}

// checksum tells nearly all sets apart in one pass, whatever their order.
func (s Set) checksum() (sum uint64) {
	for i := range s {
		sum += binary.BigEndian.Uint64(s[i].ID[:])
	}
	return sum
}

func (s Set) within(other Set) bool {
	return !slices.ContainsFunc(s, func(p peerid.Peer) bool { return !other.Has(p.ID) })
}

func holds(sets []Set, s Set) bool { return slices.ContainsFunc(sets, s.Same) }

// sameSets compares two lists in which no set comes twice.
func sameSets(a, b []Set) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(s Set) bool { return !holds(b, s) })
}

// covers reports whether a list has a set, or all of its members where either has been pooled.
func covers(sets []Set, s Set) bool {
	if s.IsPool() || slices.ContainsFunc(sets, Set.IsPool) {
		return s.within(slices.Concat(sets...))
	}
	return holds(sets, s)
}

// union never writes to its arguments' arrays, which older tables still use.
func union(sets []Set, more ...Set) []Set {
	sets = slices.Clip(sets)
	for _, s := range more {
		if len(s) > 0 && !holds(sets, s) {
			sets = append(sets, s)
		}
	}
	return sets
}

func without(sets []Set, s Set) []Set {
	if !holds(sets, s) {
		return sets
	}
	return slices.DeleteFunc(slices.Clone(sets), s.Same)
}
