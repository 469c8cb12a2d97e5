// Package lease decides when a peer holds every saved write for a stretch of the ring, and so may
// answer and acknowledge there. It needs no consensus and does no I/O: the caller polls other peers,
// copies what they hold, and passes in their reports.
//
// Each peer names the replica set that its own view gives, and remembers every set it has named
// and not yet retired. A set is retired once a majority of it names the new set, so that it can save
// nothing more, and their data has been copied. docs/replication.md gives the argument.
package lease

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/ring"
)

// A list has at most MaxSets sets, or else one pool of at most MaxPool members.
const (
	MaxSets = 32
	MaxPool = MaxSets * ring.Replicas
)

// Set is the replicas of a position, in ring order, or a pool.
type Set []peerid.Peer

// IsPool reports whether it stands for any sets of its members, which are in no order. Views that lose
// the same few peers in different orders pass through many sets, and a roll call needs only their members.
func (s Set) IsPool() bool { return len(s) > ring.Replicas }

// Bounded reports whether a history may have such a list.
func Bounded(list []Set) bool {
	if slices.ContainsFunc(list, Set.IsPool) {
		return len(list) == 1 && len(list[0]) <= MaxPool
	}
	return len(list) <= MaxSets
}

// poolOf returns the members of a list that is not Bounded. There are over five, which make only 31 sets.
func poolOf(list []Set) (pool Set) {
	for _, p := range slices.Concat(list...) {
		if !pool.Has(p.ID) {
			pool = append(pool, p)
		}
	}
	return pool
}

// Name is a short hash of a set's members, whatever their order and addresses.
type Name uint64

// Name returns the set's name.
func (s Set) Name() Name {
	ids := make([][]byte, len(s))
	for i := range s {
		ids[i] = s[i].ID[:]
	}
	slices.SortFunc(ids, bytes.Compare)
	sum := sha256.Sum256(bytes.Join(ids, nil))
	return Name(binary.BigEndian.Uint64(sum[:]))
}

// Rank returns a peer's index in the set, or -1.
func (s Set) Rank(id peerid.ID) int {
	return slices.IndexFunc(s, func(p peerid.Peer) bool { return p.ID == id })
}

// Has reports whether a peer is in the set.
func (s Set) Has(id peerid.ID) bool { return s.Rank(id) >= 0 }

// Majority is the least number of members that overlaps every write quorum and every other majority.
func (s Set) Majority() int { return len(s)/2 + 1 }

// Same reports whether two sets have the same members.
func (s Set) Same(other Set) bool {
	return len(s) == len(other) && (slices.Equal(s, other) || s.within(other) && other.within(s))
}

func (s Set) within(other Set) bool {
	return !slices.ContainsFunc(s, func(p peerid.Peer) bool { return !other.Has(p.ID) })
}

func holds(sets []Set, s Set) bool { return slices.ContainsFunc(sets, s.Same) }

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
