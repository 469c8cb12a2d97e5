package wire

import (
	"crypto/sha256"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/lease"
)

// Half of a report's bytes are the members of old sets, whom its reader has nearly always listed itself.

// initials are a hash of a peer's ID and address, since its place may follow from either.
// They are long enough that nobody can make another peer with the same.
type initials [8]byte

func initialsOf(p peerid.Peer) initials {
	encoded, _ := p.MarshalBinary() // never fails
	sum := sha256.Sum256(encoded)
	return initials(sum[:])
}

// peer stands in for the one with these initials, until Expand.
func (i initials) peer() (p peerid.Peer) {
	copy(p.ID[:], i[:])
	return p
}

func isAbridged(p peerid.Peer) bool { return p == initials(p.ID[:]).peer() }

// listedPeer travels as its initials if it has been abridged.
type listedPeer peerid.Peer

func (p listedPeer) MarshalBinary() ([]byte, error) {
	if isAbridged(peerid.Peer(p)) {
		return p.ID[:len(initials{})], nil
	}
	return peerid.Peer(p).MarshalBinary()
}

func (p *listedPeer) UnmarshalBinary(b []byte) error {
	if len(b) == len(initials{}) {
		*p = listedPeer(initials(b).peer())
		return nil
	}
	return (*peerid.Peer)(p).UnmarshalBinary(b)
}

// Sets returns all that the report lists.
func (r Report) Sets() (sets []lease.Set) {
	for i := range r {
		h := &r[i].History
		sets = append(append(append(sets, h.Open...), h.Owed...), h.Forced...)
	}
	return sets
}

// Abridged returns the report with only the initials of its sets' members.
func (r Report) Abridged() Report {
	r = slices.Clone(r)
	for i := range r {
		h := &r[i].History
		h.Open, h.Owed, h.Forced = abridge(h.Open), abridge(h.Owed), abridge(h.Forced)
	}
	return r
}

func abridge(sets []lease.Set) (abridged []lease.Set) {
	for _, set := range sets {
		members := make(lease.Set, len(set))
		for i, p := range set {
			members[i] = initialsOf(p).peer()
		}
		abridged = append(abridged, members)
	}
	return abridged
}

// Expand puts members of the known sets in place of their initials, and reports whether it has found them all.
func (r Report) Expand(known []lease.Set) bool {
	listed := r.Sets()
	if len(listed) == 0 {
		return true
	}
	peers, hashed := map[peerid.Peer]peerid.Peer{}, map[peerid.Peer]bool{}
	for _, p := range slices.Concat(known...) {
		if !hashed[p] {
			peers[initialsOf(p).peer()], hashed[p] = p, true
		}
	}
	for _, set := range listed {
		for i, p := range set {
			if whole, found := peers[p]; found {
				set[i] = whole
			} else if isAbridged(p) {
				return false
			}
		}
	}
	return true
}
